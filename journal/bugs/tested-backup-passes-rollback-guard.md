# A backup on which a restore had been tested passed the rollback guard, so erased keys returned

- ID: t-operator-7
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `backup_whose_rollback_was_accepted_before_a_delete_is_refused` in `crates/tierkv-cluster/tests/cluster/rollback.rs`

## Symptom

`repair --accept-rollback --apply` ran on a backup. The live cluster then erased 100 keys. When the backup later replaced the live prefix, the nodes served all 100 without another repair.

## Cause

The repair raises the manifest number to its time in microseconds. That is above every number of the live cluster, also those published later, and the guard compared only numbers.

## Fix

A node also records when it last saw a commit, with a manifest number of each namespace at that time. It saves both in the guard's file, and reports them to claimants.
The raised numbers reveal the time of the repair. A head is refused if that time precedes a commit that the head does not continue.

## Cost

A copy that was repaired while the original still took writes needs another repair. The check misses commits within `max_clock_skew` after the repair, a repair within 5 s after one of the original, and commits that only earlier releases saw.
`Report` has two new optional fields.
