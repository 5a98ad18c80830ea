# During an upgrade from 0.1.0, one crash with a lost disk blocks the next failover, although `status` reports convergence

- ID: test-upgrade-3
- State: fixed
- Found by: an independent model tester of upgrades
- Test: none. Since 0.3.0, nodes do not run beside a release before 0.2.0, so this situation and its code are gone

## Symptom

Node n1 of three 0.1.0 nodes is killed, and returns upgraded with an empty disk. `status` reported convergence. When n2 is killed,
some of its namespaces are unavailable until `tierkv node forget n1 --former-processes`.

## Cause

Release 0.1.0 names witnesses without process IDs, so n1 does not count as a witness while its predecessor has no proof of an exit.
That rule [prevents stale reads](replaced-old-release-serves-stale-reads.md). `status` did not take it into account.

## Fix

Until every 0.1.0 node has stopped, a node with such a predecessor reports no convergence, and `status` names the command.

The failover still needs it. Release 0.1.0 [leaves no proof of an exit](proof-of-exit-is-lost.md) outside its disk, so the predecessor may be cut off and still vote.
Counting the replacement's report was tried: the failover then works, but `replacement_does_not_revoke_a_witness_that_is_named_only_by_its_node_id` fails. The claimant receives the same messages whether the owner and the predecessor are dead, or cut off together and still confirm reads.

## Cost

An upgrade that replaces disks waits for that command after each node.
