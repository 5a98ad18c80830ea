# One fault of the cluster ended `migrate --resume` during its scans

- ID: p-tools-2
- State: fixed
- Found by: an independent model tester of the fixes to the operator's tools
- Test: `resume_finds_all_stale_keys_although_a_node_fails` in `crates/tierkv/tests/process/bulk/migration.rs`

## Symptom

After a node's kill or restart, or a pause of the store, `--resume` exited with "unexpected end of file", `UNAVAILABLE` or "--address must be a cluster port of tierkv".

## Cause

Its scans of the cluster had no retries, and each sender was created through the node that had owned slot 0 at the start.

## Fix

After a transient error, the whole scan starts again with the current owners, because a cursor belongs to its node. The counts for `--accept-removals` start again too. The creation of a sender and the read of the cluster's clock are retried too.
Each fails with its last error after two minutes, as an import does. For the scan they count from the end of the attempt that read the most pages. Errors of the source are not retried.

## Cost

If the cluster stays down, the error comes two minutes later. The first connection to `--address` and the comparison still fail at once; `--compare` repeats the latter.
