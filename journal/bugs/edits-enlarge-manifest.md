# Increments of large hashes put 14 MB into a manifest, and a failover took a minute

- ID: leads-13
- State: fixed
- Found by: an independent model tester that followed the leads of others
- Test: `edits_that_a_flush_turns_into_whole_rows_are_not_embedded_in_the_manifest` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

Successors downloaded and copied that manifest with the timeouts of a small object.

## Cause

A log was chosen for embedding by its size as edits. A flush that had begun meanwhile then turned the edits into whole rows.

## Fix

The choice is confirmed with the encoded length. A log above 1 MiB is uploaded before its swap.

## Cost

None
