# The import of an export drops rows that were deleted and written again during the export

- ID: v-operator-3
- State: open
- Found by: an independent model tester of the operator's tools
- Test: the expected failure `export_restores_a_row_that_was_written_after_its_delete` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

An application replaced rows by `DEL` and `HSET` beside an export. After `FLUSHALL`, `import --undo-flushall` omitted 839 of the 1,692 exported rows, counted them as deleted, and exited with status 0. `--bulk` did the same. The files are complete.

## Cause

Every delete from the source time minus `max_clock_skew` on drops its row, also one whose batch the export includes.

## Fix

None was built. Ignoring the entries through the export's last batch is right only if that batch is in the cluster's [own history](export-of-diverged-copy.md); otherwise deleted keys return.
An owner does not know that, so `IMPORT` and the commit of an ingest would have to carry the branch ID. Import such an export into a new cluster instead.

## Cost

None
