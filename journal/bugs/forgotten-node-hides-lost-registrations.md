# After a restore, a forgotten node hid the loss of the other registrations

- ID: z-tools-3
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `forgetting_a_lost_registration_does_not_hide_the_loss_of_nodes`, `forgotten_node_does_not_hide_the_loss_of_later_registrations` and, for plain use, `erasure_needs_no_confirmation_after_all_nodes_were_forgotten` in `crates/tierkv-cluster/tests/cluster/lost_registrations.rs`

## Symptom

After `node forget` on a restored bucket, `nodes/` held only a forgotten record. A node started, and all 20 receipts became `complete`, while the directory of an unregistered node held the values.

## Cause

The [check for lost registrations](erasure-complete-after-lost-registrations.md) accepted any intact record, and a node whose own record was forgotten skipped the check.

## Fix

A record that `node forget` wrote in place of a damaged one no longer counts. Other forgotten records count only if they include every owner and witness in the manifests, and name the last process of the starting node's directory.
Ignoring them altogether would leave receipts pending whenever all nodes are forgotten and then return or are replaced.

As before, a copy's own `nodes/` is recognized as outdated only through a directory from after the copy.

## Cost

A forgotten node that returns lists `nodes/` once more. If no node is registered, a starting node reads every namespace's head first, and does not start while the store fails one of those reads.
If the only node was forgotten with a damaged registration, the next node needs `node forget --former-caches`.
