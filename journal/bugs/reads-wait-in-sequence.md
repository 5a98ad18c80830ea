# On an isolated node, a pipeline of reads failed after about 3 s

- ID: late-reads-2
- State: fixed
- Found by: an independent model tester's recorded check
- Test: `isolated_node_fails_a_pipeline_in_time_in_an_outage` in `crates/tierkv-server/tests/server/failures.rs`

## Symptom

A read on the replica port took 3.16 s while its node was cut off. The limit is 2 s.

## Cause

Inferred from the test: a read of another node's slot is held for `hold_timeout`. The next read, of a local slot, then waits for all of `confirmation_timeout`.

## Fix

A confirmation that directly follows a long hold ends 1.8 s after the start of that hold, and has at least 0.3 s.

## Cost

Such a read gets `UNAVAILABLE` if its confirmation is slow but would have succeeded.
