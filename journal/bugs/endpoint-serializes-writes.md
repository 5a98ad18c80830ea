# An endpoint pipeline with large replies ran one write per commit

- ID: test-endpoint-7
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `large_replies_behind_a_write_do_not_give_each_write_its_own_commit` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

500 pairs of `GET` and `DEL` took 35 s instead of 0.5 s.

## Cause

Once 8 MiB of replies waited behind a write, the [limit on replies](forwarded-write-replies-unbounded.md) let only the oldest write start.

## Fix

That now applies only while the client buffers are [scarce](endpoint-pipeline-exhausts-client-buffers.md), and only to writes that can return a value.

## Cost

None
