# A paused or cut-off node served deleted values after `node forget` or `repair --apply`

- ID: K7
- State: fixed
- Found by: the project's own review, and reproduced by an independent model tester
- Test: `paused_nodes_that_were_forgotten_do_not_confirm_each_other_in_an_outage`, `witness_of_a_forgotten_owner_is_revoked_after_packet_loss`, `repair_refuses_a_silent_node_that_has_not_stopped` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`, `owner_that_is_forgotten_together_with_its_running_witness_serves_no_read` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`

## Symptom

Both tools took silence for death, and the silent nodes later served removed keys.

## Cause

A failed registration read counted like a successful one, also after a pause. A forgotten owner ended the revocation after 150 ms.

## Fix

- `repair --apply` refuses unless every process is known to have exited.
- A registration counts as evidence only after all attempts to revoke the named processes.
- An owner and a witness that were both paused for as long as the tool's challenge do not confirm each other until one has read its registration.
- Cached reads end after `outage_read_limit` without the store, and `node forget` [waits that long](../forgetting-a-node.md) unless the exit is proven or stated.

## Cost

Cached reads fail after two hours of an outage, or [after a pause of an owner and all its witnesses](pause-in-outage-ends-cached-reads.md). Repair after a crash needs `node forget --keep-cache`, except on the same machine. `Confirm` has a new optional field.
