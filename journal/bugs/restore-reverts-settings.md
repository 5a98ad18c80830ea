# A restore silently undid later `configure` commands

- ID: t-operator-5
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `copy_that_spans_a_flush_keeps_the_writes_from_before_it` in `crates/tierkv-admin/tests/admin/restored_copies.rs`

## Symptom

An erasure deadline of one day became 14 days again.

## Cause

The copy replaces the cluster record, and neither the plan nor the manual said so.

## Fix

The plan of `--accept-rollback` prints the restored settings, and the procedure includes repeating the later commands. The settings still revert, because the bucket no longer holds the later ones.

## Cost

None
