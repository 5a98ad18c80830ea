# An outage during the commit of a bulk import ends the reads of rows that only RAM cached

- ID: test-core-8
- State: open
- Found by: an independent model tester of the core
- Test: `known_bug_row_stays_cached_while_the_swap_of_an_ingest_fails` in `crates/tierkv-engine/tests/engine/clears.rs`

## Symptom

If an outage begins between an ingest's verification and its swap, the rows that it would replace get `UNAVAILABLE` unless the SSD cache has them. No answer is wrong.

## Cause

The commit evicts those rows before its swap, so that none is stale once the run is visible.

## Fix

An attempt evicted the rows between the swap and its publication. The expected failure passed, but writes are held in that interval, and the sweep of one million cached rows took 0.75 s with no other work on its loop.
A namespace with a few GB in RAM would so fail writes in every healthy import, and the attempt was dropped.

Either way the rows leave RAM at the commit, so an outage that begins one round trip later has the same effect. A full fix must load the new versions of the cached rows before the swap, within the memory limit. That was not built.

## Cost

None
