# Failed downloads during a warm-up marked a partial cache file as complete

- ID: tiers-1
- State: fixed
- Found by: an independent model tester of the read path and cache tiers
- Test: `failure_of_any_reads_in_a_warm_up_hides_no_row` in `crates/tierkv-tree/tests/tree/failed_warm_up.rs`

## Symptom

After wrong 404s or repeated bit flips during a warm-up, keys read as absent, older or undeleted. A republication from such a file made the loss permanent.

## Cause

A read without the partition index returns the whole partition, once for each requested range. `load_rows` counted the repeated rows, and took a count equal to the segment's for the whole segment.

## Fix

`load_rows` keeps only strictly increasing keys, and the cache refuses completeness if it removed a repeated row. The flag moved to a new field of the file's directory, so the flags of existing files are ignored. Raising the file version was rejected: it would empty every cache during an upgrade.

Rows that an earlier release has already lost by a republication cannot be detected or restored.

## Cost

Cache files of earlier releases keep their rows, but prove no absence and repair no segment until they are loaded again.
