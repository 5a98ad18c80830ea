# Reads of a hash with field TTLs ran one for each commit, and stalled their connection

- ID: test-order-1
- State: fixed
- Found by: an independent model tester of the expiry fixes
- Test: `pipelined_reads_of_a_sliding_window_wait_for_the_same_commit` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

Beside a sliding-window counter, a pipeline of 100 `HLEN` took 10 s, and writes behind it were refused. No release had this fault.

## Cause

The first fix of [the order of pipelined reads](pipelined-read-returns-older-state.md) blocked a read behind one that waited for a commit. When it resumed, it found a newer write to wait for.

## Fix

No read is blocked. All start at once, so they wait for the same commit, and then choose their state in order.

## Cost

None
