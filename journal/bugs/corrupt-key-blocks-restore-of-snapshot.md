# One unrecoverable key in a snapshot stopped its restore and its export

- ID: 0.3/tools4-3
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `test_restore_leaves_only_the_key_that_is_corrupt_in_the_snapshot` and `test_export_of_a_snapshot_fails_only_for_a_corrupt_key_that_it_would_hold` in `tests/known_bugs/test_corrupt_snapshots.py`

## Symptom

A snapshot of 0.3.0 held a key that 0.3/values-1 had made `CORRUPT`. After that key was overwritten or erased, `restore` restored no key of its namespace, and asked for another run. `export --snapshot` failed, whatever its `--prefix`.

## Cause

Both tools turned a `Damaged` record into an error for the whole page. The export did so before it omitted erased keys and other prefixes.

## Fix

A restore leaves that key, reports it as `corrupt`, restores the others, and exits 1. An export fails only if it would hold the key, and names its slot. It never omits the key otherwise, because its files would pass for complete.

## Cost

To export all of such a snapshot, the key must be erased, which also removes its later value.
A damaged segment still fails both tools, because its keys are unknown. A key that became unrecoverable after the snapshot stops its restore until it is overwritten.
