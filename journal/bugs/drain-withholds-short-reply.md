# A graceful stop withheld the reply to a write, so a client with a short timeout applied it twice

- ID: test-order-4, test-order-6
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `drain_closes_a_connection_after_a_short_request_without_delaying_its_reply` in `crates/tierkv-server/tests/server/draining.rs`

## Symptom

With a timeout of 200 ms, each busy connection doubled one increment. A connection that only read stayed open until the last deadline, which could interrupt a later pipeline.

## Cause

The [first fix](drain-interrupts-pipeline.md) waited 250 ms for the end of every pipeline.

## Fix

Less than 4 KiB of input is a whole pipeline, and one without a write is safe to repeat. After those the connection closes at once. Only a larger one with a write waits, for 100 ms.

## Cost

None
