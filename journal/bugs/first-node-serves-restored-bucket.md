# A node that starts first serves a restored bucket, although others remember a later state

- ID: 0.3/cluster-1, 0.3/cluster-2
- State: open
- Found by: an independent model tester
- Test: the expected failures `test_known_bug_nodes_that_start_in_turn_refuse_a_restored_bucket`, `test_known_bug_node_with_a_new_disk_refuses_a_restored_bucket` in `tests/known_bugs/test_rollbacks.py`

## Symptom

Keys were deleted, all nodes stopped, and an older copy of the bucket was put back. One node started before the others. Of six nodes with their own disks, 9 of 18 deleted keys returned. With a new disk on the first of three nodes, all returned. They stayed readable after the others had started, and `tierkv status` reported no rollback.

## Cause

The rollback guard runs only before a claim, and asks only live peers. A node knows the sequences only of namespaces that it owned or witnessed. A witness that refuses the head merely abstains, and accepts the copy once the owner's swaps have passed the remembered sequence.

## Fix

Not tried. A claim after a full stop would have to wait for the former owner or a witness of that head.
