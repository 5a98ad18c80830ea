# The import of an export dropped rows that were deleted and written again during the export

- ID: v-operator-3
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `export_restores_a_row_that_was_written_after_its_delete` in `crates/tierkv-engine/tests/engine/ledger.rs`, `export_restores_the_rows_that_were_rewritten_just_before_its_snapshot` in `crates/tierkv/tests/process/bulk/deletes.rs`, and the defect `IncludeEntriesOfOtherBranch` in `tests/model/src/ledger.rs`

## Symptom

An application replaced rows by `DEL` and `HSET` beside an export. After `FLUSHALL`, `import --undo-flushall` omitted 839 of the 1,692 exported rows, counted them as deleted, and exited with status 0. `--bulk` did the same. The files were complete.

## Cause

Every delete from the source time minus `max_clock_skew` on dropped its row, also one whose batch the export includes.

## Fix

`IMPORT` and the commit of an ingest carry the export's last batch and its branch ID. If that batch is in the owner's [own history](export-of-diverged-copy.md), the entries through it drop nothing.
Otherwise they apply as before, and a dropped row or field makes the exit status 1. So it does if a file has rows of several snapshots, of which only the oldest counts.
An export of an earlier release does not record that it has several snapshots, so its rows that were rewritten between two of them still count as deleted.

## Cost

The import of an export into its own cluster needs upgraded nodes, and checks that before its first write. An import that an earlier release began does not resume.
With an unverifiable history, the status is 1 even if every dropped row was deleted after the export.
