# A plain import that was killed after its last row wrote all rows again

- ID: q-tools-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `plain_import_that_is_killed_after_its_last_row_writes_no_row_again` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

After a kill between the last row and the summary, the same command started a new import. It replaced the writes since the first start, and exited with status 0.

## Cause

The importer removed its state file before `UNTRACK`, which takes two manifest swaps in each namespace.

## Fix

A successful import saves its state with all chunks counted, sends `UNTRACK`, and only then removes the file. A resumed one sends no row, and prints the saved summary.

## Cost

One more write of the state file. The resumed import still reads and verifies its input.
