# With TLS or `QUIT`, an abandoned write destroyed a later acknowledged one

- ID: test-clients-4
- State: fixed
- Found by: an independent model tester of the clients
- Test: `abandoned_write_does_not_replace_one_that_arrived_a_millisecond_later` in `crates/tierkv-server/tests/server/abandoned_writes.rs`

## Symptom

After a stall of 0.35 s, 29 of 400 keys lost their new value.

## Cause

`close_notify` and `QUIT` are data, so the request counted as sent at the close. The tolerance for concurrent writes then covered the client's next write.

## Fix

The [tolerance is gone](abandoned-write-with-hidden-close.md). The last data is still a lower bound on the close.

## Cost

None
