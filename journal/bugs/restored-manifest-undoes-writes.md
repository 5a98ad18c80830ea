# A manifest that is lost with its log, or an old one put back over a claim, undoes writes

- ID: K9
- State: fixed
- Found by: the project's own models
- Test: `former_owner_acknowledges_nothing_if_an_old_manifest_replaces_the_claim` in `crates/tierkv-cluster/tests/cluster/overwritten_claims.rs`, and `repair_needs_the_loss_accepted_and_then_raises_the_ledger_floor` in `crates/tierkv-admin/tests/admin/accepted_loss.rs`

## Symptom

`repair --trust-logs` undoes a commit whose manifest and log are both lost. If something outside the cluster put the previous version of a manifest object back over a claim, a replaced owner that still ran acknowledged a write that was lost.

## Cause

In the first case the bucket equals, byte for byte, one in which the commit never happened. In the second, the object has the ETag again on which the former owner's swap is conditional.

## Fix

No rule can separate two equal buckets, so the first case has no fix; a repair without `--trust-logs` refuses it.
A repair that serves a key of the bucket without that commit serves it in the other too, and the lost commit may have written any key. So only errors for all keys are always right, and that is the refusal.
The cache directories cannot decide it, because they may be lost too. A third object for each commit would only move the case to the loss of three.

So it is data loss that the operator accepts, like a rollback, and the option is named `--accept-lost-writes`. What could be fixed is what followed it: the ledger claimed to be complete without the lost deletes.
The repair now discards its floor, and resets the erased time. The receipt of a lost `ERASE` finds no entry, and gets `NOTERASED`.

The second is fixed by [rule M4](minio-ignores-conditional-put.md).

## Cost

That of M4. After such a repair an earlier export needs `--accept-lost-deletes`, even if only a manifest object was lost.
