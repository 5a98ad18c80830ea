# A node that cannot reach the recorded endpoint of the source fails every delete

- ID: 0.3/backup-check-3
- State: partly fixed; no fix exists for the time until the next pass
- Found by: an independent model tester of the fixes after 0.3.0
- Test: `test_node_without_the_recorded_endpoint_acknowledges_deletes_after_a_pass` and the expected failure `test_known_bug_node_without_the_recorded_endpoint_acknowledges_deletes` in `tests/known_bugs/test_backups.py`

## Symptom

0.3.0's `backup` had reached the source through a tunnel. After their upgrade, the nodes answered each `DEL` with `INDETERMINATE`. 0.3.0 acknowledges them, so this is a regression.

## Cause

A node with another endpoint than the recorded one [proves that it is no copy](copy-of-bucket-uses-original-backup.md) by reading a probe object through the recorded endpoint.

## Fix

Such a node also adds a marker of its address to its own bucket. A pass copies the source's markers to the backup, and so confirms that address (Z9). It never sees the marker of a copy.
Accepting an unreachable endpoint at once would let an isolated copy write the journal: before that pass, the two have the same bytes and the same network.

The marker counts only while the recorded endpoint does not answer. At first it replaced the probe, so a copy at a former address of the source passed (0.3/promotion-check-2); see `copy_at_a_confirmed_address_is_refused_while_the_source_answers` in `crates/tierkv/tests/process/backup/sources.rs`.

## Cost

Deletes still get `INDETERMINATE` from the first start of a node with that address until the next pass, which is at most 20 s with `--follow`. At each later start, the node waits 3 s for the recorded endpoint.
