# An abandoned or paused `FLUSHALL` ran at any later time, and deleted acknowledged writes

- ID: cluster-1, history-2
- State: fixed
- Found by: two independent model testers
- Test: `running_flush_keeps_a_write_that_follows_its_close` and `flush_clears_nothing_after_write_timeout` in `crates/tierkv-server/tests/server/flushes.rs`

## Symptom

A client closed its connection during `FLUSHALL`, or the entry node paused in it. Keys written afterwards were deleted.

## Cause

The age of the command was checked once, before the first round of tokens. The second round took a new deadline, and nothing looked at the socket.

## Fix

Rule A6. The deadline runs from the arrival. After each token arrives, the connection checks its socket, its incarnation and the deadline.
That alone leaves a `Clear` datagram 1 s in which to pass a write that follows the close. So the owner delays writes while a token is valid.
Invalidating the token on a write was rejected: a busy namespace would never be cleared. The simulation now abandons `FLUSHALL` under random faults, with a planted bug for each half.

## Cost

Only with `allow_flush`: each write takes a shared lock, and a `FLUSHALL` that fails delays writes for up to 1 s.
