# A node that cannot reach the recorded endpoint of the source fails every delete

- ID: 0.3/backup-check-3
- State: open
- Found by: an independent model tester of the fixes after 0.3.0
- Test: the expected failure `test_known_bug_node_without_the_recorded_endpoint_acknowledges_deletes` in `tests/known_bugs/test_backups.py`

## Symptom

0.3.0's `backup` had reached the source through a tunnel. After their upgrade, the nodes answered each `DEL` with `INDETERMINATE`. 0.3.0 acknowledges them, so this is a regression.

## Cause

A node with another endpoint than the recorded one [proves that it is no copy](copy-of-bucket-uses-original-backup.md) by reading a probe object through the recorded endpoint.

## Fix

Not tried. Accepting an unreachable endpoint would let an isolated copy write the journal. `backup --endpoint ADDRESS --accept-new-endpoint` records an address that the nodes reach. If they and the backup's host have no address in common, no setting serves both.
