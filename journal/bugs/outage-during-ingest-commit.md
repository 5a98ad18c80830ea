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

None was built. Evicting between the swap and its publication would hold all writes for the whole sweep of the row index. Either way the rows leave RAM at the commit, so an outage that begins one round trip later has the same effect. A full fix must load the new versions of the cached rows before the swap, within the memory limit.

## Cost

None
