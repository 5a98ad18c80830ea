# Passes and `promote` reported every write after the backup had lost its tables

- ID: 0.3/connectors-6
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `promotion_needs_acceptance_of_a_missing_table` and `continuous_backup_copies_its_lost_tables_again` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

The backup's table objects were deleted beside `backup --follow`. Later passes and `promote` exited 0, and every read was `CORRUPT`.

## Cause

A process listed the backup only at its start and for an erasure. `promote` read only the manifests.

## Fix

Each pass lists four namespaces in turn, and copies what they have lost. `promote` lists all objects before it closes the fence, and needs `--accept-damage` if one is missing.

## Cost

68 listings in each pass, and one listing of the backup in each promotion. With 4,096 namespaces, a pass finds a loss within six hours. Only `verify` and a cutover find corrupt content.
