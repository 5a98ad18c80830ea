# The plan of `repair --from-backup` read only the names of objects

- ID: 0.3/backup-20
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `repair_plan_reads_the_objects_of_the_backup` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

The plan said that the backup had a damaged object intact, and exited 0, although the backup had lost it too.

## Cause

It looked the object up in the backup's manifest.

## Fix

The plan downloads each object. One that is missing or corrupt there is listed as irreplaceable, and no longer stops `--apply` from copying the others.

## Cost

One download for each damaged object.
