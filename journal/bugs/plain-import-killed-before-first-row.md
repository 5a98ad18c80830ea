# A plain import that was killed before its first row replaced the writes since its first start

- ID: y-tools-2
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `plain_import_that_is_killed_before_its_first_row_keeps_the_writes_since_its_first_start` and `plain_import_that_is_killed_before_all_owners_track_writes_does_not_resume` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

The importer was killed while it downloaded its input. The same command then replaced all 50 writes of a client since the first start, and exited with status 0.

## Cause

The state file with the job ID was first saved before the first chunk, so the second run began a new job. The owners also kept tracking the first one until it expired.

## Fix

The importer saves its job ID before `TRACK`, and again once all owners have confirmed it. After that, the same command continues the job. After a kill in between, it ends the job and refuses to resume.

## Cost

Two more writes of the state file. An import that is killed before its first row now leaves that file, which refuses a command with other options until it is deleted.
