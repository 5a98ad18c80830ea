# The error for a corrupt copy of a backup's cluster record named no remedy

- ID: 0.3/tools4-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `test_corrupt_cluster_record_of_a_backup_names_its_remedy` in `tests/known_bugs/test_backups.py`

## Symptom

With a corrupt `cluster` or `cluster-copy` in the backup, passes and `promote` failed with "the envelope failed its checksum". The error named neither `tierkv repair` nor the backup.

## Cause

A change of the record reads both objects, and refuses one that was corrupted after its upload. The error was that of any unreadable object.

## Fix

The error names `tierkv verify` and `tierkv repair`. The repair of the backup needs no stop of the cluster's nodes. Passes and promotions still refuse until then: the corrupt object may have been the newer of the two.

## Cost

None
