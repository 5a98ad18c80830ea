# A manifest that is lost with its log, or an old one put back over a claim, undoes writes

- ID: K9
- State: partly fixed
- Found by: the project's own models
- Test: `former_owner_acknowledges_nothing_if_an_old_manifest_replaces_the_claim` in `crates/tierkv-cluster/tests/cluster/overwritten_claims.rs`, and the expected failure `loss_of_the_newest_log_shows_no_older_value` in `crates/tierkv-admin/tests/admin/lost_stream_logs.rs`

## Symptom

`repair --trust-logs` undoes a commit whose manifest and log are both lost. If something outside the cluster put the previous version of a manifest object back over a claim, a replaced owner that still ran acknowledged a write that was lost.

## Cause

In the first case the bucket equals, byte for byte, one in which the commit never happened. In the second, the object has the ETag again on which the former owner's swap is conditional.

## Fix

No rule can separate two equal buckets, so the first case has no fix; a repair without `--trust-logs` refuses it.
A repair that serves a key of the bucket without that commit serves it in the other too, and the lost commit may have written any key. So only errors for all keys are always right, and that is the refusal.
The cache directories cannot decide it, because they may be lost too. A third object for each commit would only move the case to the loss of three.

The second is fixed by [rule M4](minio-ignores-conditional-put.md).

## Cost

That of M4.
