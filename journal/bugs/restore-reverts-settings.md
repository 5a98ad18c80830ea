# A restore silently undid later `configure` commands

- ID: t-operator-5
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `restore_of_an_older_record_relaxes_no_setting` in `crates/tierkv-cluster/tests/cluster/upgrade.rs`, and `copy_that_spans_a_flush_keeps_the_writes_from_before_it` in `crates/tierkv-admin/tests/admin/restored_copies.rs`

## Symptom

An erasure deadline of one day became 14 days again.

## Cause

The copy replaces the cluster record.

## Fix

Each node saves the settings and their revision in its cache directory. If it finds an older record at the same location, it stores the stricter value of each setting under a higher revision.
The restore procedure keeps the current record where it exists, and the plan of `--accept-rollback` prints the settings in force. If the record is lost and no directory remembers a change, as for one from the last 3 s before the nodes stopped, nothing shows that it happened.

## Cost

A setting that was relaxed after the copy, or between the restore and the first start, can need another `configure`.
