# A node that started first served a restored bucket, although others remembered a later state

- ID: 0.3/cluster-1, 0.3/cluster-2, 0.3/guard-check-1, 0.3/guard-check-2
- State: partly fixed; no fix exists for the time before a node that remembers has started
- Found by: an independent model tester
- Test: `owner_of_an_old_copy_stops_once_a_node_that_remembers_has_started`, `nodes_that_start_together_refuse_an_old_copy_whose_sequences_have_advanced`, `replicas_of_an_old_copy_stop_with_their_owners` and the expected failure `known_bug_node_with_a_new_disk_refuses_an_old_copy_before_its_peers_start` in `crates/tierkv-cluster/tests/cluster/rollback.rs`; `new_node_whose_directory_has_served_a_test_copy_starts_only_once_that_is_empty` in `crates/tierkv/tests/process/rollback_guard.rs`; `tests/known_bugs/test_rollbacks.py`; the model `rollbacks`

## Symptom

Keys were deleted, all nodes stopped, and an older copy of the bucket was put back. One node started before the others. Of six nodes with their own disks, 9 of 18 deleted keys returned. With a new disk on the first of three nodes, all returned. They stayed readable after the others had started, and `tierkv status` reported no rollback.

## Cause

The rollback guard was a counter that only claims consulted. A witness that refused the head merely abstained, and accepted the copy once the owner's swaps had passed the remembered sequence.

## Fix

Rule T5. Nodes also remember a commit that names its history: a batch with its branch ID, the last drop and the last ingest. They send it to the owner, which judges it by its state in RAM.
So a witness cannot stop a healthy owner whose head was overwritten. An owner that lacks the commit stops, saves it, tells its witnesses, and ends its replica's reads. Claims refuse that head too.

Repairs and promotions fork the history on purpose. A later start of the ledger's floor, or an epoch that leads by 2,048, therefore ends the refusal.

A tester found two flaws in the first version. Another drop on the copy reused the lost drop's number, so the commit now names the drop's job.
And a spare machine that had once tested a copy stopped the whole cluster when it joined. A node that has no registration now does not start if the heads lack a commit that it saved at another location, and its error names both causes.
Discarding those commits was tried first. It revived keys, because a node that joined after a restored copy was taken looks the same. The registrations now [tell most such nodes apart](old-copy-at-another-location-is-served.md).

Waiting for every registered node before a claim was rejected, because one dead node would block the cluster.

## Cost

- A busy owner gets a datagram from each witness twice a second. An idle one gets none.
- Writes that the old copy took become unavailable. They count as remembered commits too, so the current bucket then needs `repair --accept-rollback`.
- A cache directory that [has served a copy](rollback-guard-shared-with-copy.md), and returns under a registered node ID after all nodes have been down at once, now stops the original's running owners, whatever their sequences. A restore to another bucket leaves the same disks and objects, so no rule can tell the two apart.

## Limits

Nothing protects the time until a node that remembers has started, and about 500 ms more. Until then, the running nodes have the disks and objects of a cluster that was stopped when the copy was taken. A commit is remembered across a crash after about 2 s. Nodes of 0.3.0 neither remember nor check commits.
Without a ledger, and for the start or end of a snapshot or an import, only the counter applies. A copy from before the ledger's floor was last set passes if its owner sets that floor again.
