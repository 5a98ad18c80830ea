# On an isolated node, a pipeline of reads fails after about 3 s

- ID: late-reads-2
- State: open
- Found by: an independent model tester's recorded check
- Test: the expected failure `isolated_node_fails_a_pipeline_in_time_in_an_outage` in `crates/tierkv-server/tests/server/failures.rs`

## Symptom

A read on the replica port took 3.16 s while its node was cut off. The limit is 2 s.

## Cause

Inferred from the test: a read of another node's slot is held for `hold_timeout`. The next read, of a local slot, then waits for all of `confirmation_timeout`.

## Fix

None yet.

## Cost

None.
