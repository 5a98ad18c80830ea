# A node whose drain timed out did not exit

- ID: leads-27
- State: fixed
- Found by: an independent model tester that followed earlier leads
- Test: `drain_that_timed_out_still_stops_the_node` in `crates/tierkv-server/tests/server/draining.rs`

## Symptom

After "the drain continues", it handed over and kept running.

## Cause

The task that requests the exit ended with the timeout.

## Fix

It answers the client, and keeps waiting.

## Cost

None
