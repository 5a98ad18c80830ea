# After a restore without `nodes/`, forgetting the first node made `ERASURE` say `complete`

- ID: y-tools-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `forgetting_the_first_node_after_the_loss_of_nodes_confirms_no_other_directory` in `crates/tierkv-cluster/tests/cluster/lost_registrations.rs`

## Symptom

The first node that had started after the restore was removed with a plain `node forget`. All 60 receipts became `complete`, while the directory of a stopped node that no manifest named held the values.

## Cause

The [wait for unregistered directories](erasure-complete-after-lost-registrations.md) was only the abandoned cache of that node. `node forget` confirms that node's disks alone, but erasure ignores the flag of a forgotten node.

## Fix

The registration records that its abandoned cache stands for other nodes' directories, also through restarts. A plain `node forget` refuses such a node until `--former-caches` has confirmed them.

## Cost

That node's removal takes one more command; `--keep-cache` still unblocks takeovers. An earlier release neither checks nor keeps the new field.
