# A pass overwrote the backup with an old copy that lacked a bulk import

- ID: 0.3/tools-1
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `pass_refuses_a_source_that_has_lost_the_ingest_of_a_restore` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

An old copy of the bucket was put back after a bulk import. The next pass exited 0, and neither bucket had the imported rows.

## Cause

A pass compared only the last batch and its branch, and an ingest adds no batch.

## Fix

The source must also list the copy's last committed job (Z2), unless 32 other jobs and a higher commit sequence have replaced all of them. The sequence alone was rejected, because a running cluster soon passes it.

## Cost

None.
