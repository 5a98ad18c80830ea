# A graceful stop of the entry node interrupted pipelines, and redis-py doubled increments

- ID: clients-6
- State: fixed
- Found by: an independent model tester of the clients
- Test: `drain_closes_a_busy_connection_between_two_pipelines` in `crates/tierkv-server/tests/server/draining.rs`

## Symptom

The first part of a pipeline committed, and the client sent all of it again.

## Cause

At the drain deadline a connection closed as soon as its socket was empty.

## Fix

Past the deadline, a connection with a large pipeline of writes closes only when all its commands are answered and none has come for 100 ms. The last reply waits for that moment, so a synchronous client cannot start another pipeline.
A connection that never pauses is still closed `write_timeout` later.

## Cost

One reply of a busy connection is up to 100 ms late, and a stop can take 3 s longer.
