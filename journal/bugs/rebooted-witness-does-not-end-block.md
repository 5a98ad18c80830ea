# With `presume_exit`, a rebooted witness does not end a block promptly

- ID: 0.3/cluster-15, 0.3/N27, 0.3/failover-check-4
- State: partly fixed
- Found by: an independent model tester
- Test: `replacements_take_over_once_the_leases_of_their_former_processes_have_ended` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`; `SupersededWithoutWait` in the model `forgetting`; the expected failures `test_known_bug_rebooted_witness_ends_a_block_with_presume_exit` and `test_known_bug_writes_continue_while_a_replica_and_its_witnesses_are_silent` in `tests/known_bugs/test_failovers.py`

## Symptom

Two of three nodes crashed, and one returned without proof of its exit, as after a reboot. 8 of 12 namespaces were still blocked after 30 s.

## Cause

A superseded process never counts toward the revocation quorum, and the presumption needs every witness.

## Fix

A superseded process cannot renew its lease. So it now counts as revoked once the claimant has seen it superseded for 1.1 times its `outage_read_limit`, as in `node forget` (V2). That ends this block without an operator, and also that of rebooted machines without `presume_exit`. By default it takes 2 h 12 min. Each former process has its own timer; with one for each node, two of them kept resetting it.

Presuming the exit after 3.5 s beside a silent node was rejected. A zone that is cut off while its pod is force-deleted looks the same, and its former owner would return deleted keys. The planted bug `presume_with_silent_witness` is that rule, and `replacement_of_an_owner_waits_for_a_silent_witness` in the simulation shows the stale read.

Writes also still stop while a replica and its witnesses are silent. They may only be cut off, and then still answer reads, so nothing but their return or their lease's end after a challenge can allow a commit.

## Cost

None. A claimant that restarts begins the wait again.
