# A paused or cut-off node served deleted values after `node forget` or `repair --apply`

- ID: K7
- State: partly fixed
- Found by: the project's own review, and reproduced by an independent model tester
- Test: `paused_nodes_that_were_forgotten_do_not_confirm_each_other_in_an_outage`, `witness_of_a_forgotten_owner_is_revoked_after_packet_loss`, `repair_refuses_a_silent_node_that_has_not_stopped`, `owner_that_is_forgotten_together_with_its_running_witness_serves_no_read` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`

## Symptom

Both tools took silence for death, and the silent nodes later served removed keys.

## Cause

A failed registration read counted like a successful one, also after a pause. A forgotten owner ended the revocation after 150 ms.

## Fix

- `repair --apply` refuses unless every process is known to have exited.
- A registration counts as evidence only after all attempts to revoke the named processes.
- An owner and a witness that were both paused for as long as the tool's challenge do not confirm each other until one has read its registration.

No fix exists for an owner that keeps running with a quorum of its witnesses, cut off from the store, the tool and the claimant, while an operator forgets it.
Those nodes receive exactly what they would in a store outage with the other nodes dead, when they must serve cached reads. A lease would end those reads in a long outage, and delay every `node forget` by as long.

## Cost

Cached reads fail for the rest of an outage in which an owner and its witnesses were all paused. Repair after a crash needs `node forget --keep-cache`, except on the same machine. `Confirm` has a new optional field.
