# A node with a new disk served a restored bucket while its peers remembered later manifests

- ID: cluster-3
- State: fixed
- Found by: an independent model tester of the cluster layer
- Test: `node_with_a_new_disk_refuses_a_restored_bucket_that_its_peers_recognize` in `crates/tierkv-cluster/tests/cluster/rollback.rs`

## Symptom

Two nodes refused a restored backup. A third, with an empty cache directory, served its deleted keys.

## Cause

A claimant learned sequences only from the processes that the manifest names, and a released manifest names none.

## Fix

If no named process answers, the claimant asks up to 64 live peers before its claim. It sends `Revoke` with epoch 0, which earlier releases answer too; `Inspect` would make every peer read every head. Gossiping the saved numbers was rejected: one wrong file would stop a healthy cluster.

## Cost

One round trip for such a claim, or up to 2 s if a live peer is silent.
