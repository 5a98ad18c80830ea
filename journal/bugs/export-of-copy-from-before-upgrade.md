# An export of a diverged copy from before `upgrade` passed the history check, and restored erased keys

- ID: x-operator-6
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `copies_that_are_upgraded_separately_share_no_branch` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

A cluster and its backup were upgraded separately, and both took writes without a restart. The cluster imported an export of the backup with exit status 0, and its erased keys returned.

## Cause

Only an activation or a repair [started a branch](export-of-diverged-copy.md), and only if the manifest had a ledger. So all batches until the first takeover after `upgrade` had the ID 0 on both sides, and the importer found the IDs equal. So did those of a namespace that a repair had recreated.

## Fix

The owner that creates the ledger starts a branch in the same manifest. It begins at batch 1, because the two histories may differ before the ledger.

The rule that [keeps rewritten rows](restore-drops-rewritten-rows.md) never trusted the ID 0. It now also applies to an export from between `upgrade` and the next takeover.

## Cost

An export of a copy from before `upgrade` always needs `--accept-lost-deletes`, also if neither side has been written since.
