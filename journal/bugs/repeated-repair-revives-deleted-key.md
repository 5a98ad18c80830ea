# A repeated `repair --trust-logs` revived a deleted key

- ID: operator-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `void_object_before_a_log_that_cannot_be_adopted_counts_as_lost` in `crates/tierkv-admin/tests/admin/void_manifest.rs`

## Symptom

After a repair was killed behind a torn manifest upload, the next one found nothing to change, and the last commit of a 0.1.0 node was undone.

## Cause

The torn upload turned a lost object into a void one, and logs of 0.1.0 are never adopted.

## Fix

A void object counts as lost if a log follows that cannot be adopted. Writing the other manifest object first was rejected: one torn upload would then destroy both.

## Cost

None
