# A slow reader was closed as stalled, and a long pipeline was not held again

- ID: g-server-4
- State: fixed
- Found by: an independent model tester of the server. Its report is lost, so the symptoms are those of the tests
- Test: `client_that_reads_slowly_is_not_closed_as_stalled` in `crates/tierkv-server/tests/server/sockets.rs`, and `long_endpoint_pipeline_is_held_again_after_an_earlier_hold_has_timed_out` in `crates/tierkv-server/tests/server/failures.rs`

## Symptom

A client that read its replies steadily but slowly lost its connection. On the endpoint, a long pipeline that had once found no owner for 2 s got `UNAVAILABLE` in a short takeover 15 s later.

## Cause

Only a write to the socket counted as progress, and Linux accepts one only when a third of the send buffer is free.
After a hold had timed out, all later holds counted from the start of the pipeline.

## Fix

Before it closes a stalled connection, the node counts the kernel's last transmission as progress. A timed-out hold shortens only those of the next 2 s.

## Cost

A slow reader keeps its buffers for longer, also while they are scarce.
