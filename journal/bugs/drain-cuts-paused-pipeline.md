# A drain cut a pipeline whose sending paused for 100 ms

- ID: t-clients-12
- State: fixed
- Found by: an independent model tester of the clients
- Test: `drain_does_not_take_a_pause_inside_a_pipeline_for_its_end` in `crates/tierkv-server/tests/server/draining.rs`

## Symptom

With a pause of 250 ms in each send, 14 of 733 pipelines were cut, and redis-py doubled their increments.

## Cause

A pause of 100 ms counted as the end of a pipeline. One TCP retransmission takes 200 ms.

## Fix

The pause must last 1 s. No node can tell a longer pause from the end of a pipeline.

## Cost

At the end of a drain, the last reply to a large pipeline with a write waits for up to 1 s.
