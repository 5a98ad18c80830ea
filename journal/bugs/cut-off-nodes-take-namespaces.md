# Nodes that were cut off took namespaces from healthy ones

- ID: cluster-7, 0.3/N36
- State: partly fixed
- Found by: an independent model tester of the cluster layer
- Test: `minority_takes_no_namespace_from_a_running_node`, `one_of_two_equal_zones_takes_no_namespace_from_a_running_node` in `crates/tierkv-cluster/tests/cluster/recovery.rs`; `two_nodes_that_lose_each_other_keep_their_own_namespaces` and the expected failure `known_bug_owner_that_answers_slowly_counts_as_running_in_an_even_split` in `failover.rs` beside it

## Symptom

Two of eight nodes took up to 11 of 48 namespaces, which the other six then could not serve.

## Cause

Two witnesses suffice to declare a failure and to revoke.

## Fix

Before a failover, the claimant pings the registered nodes. If its side has fewer than half, it claims only from an owner that does not answer a challenge through the store.

An even split looks like the loss of one of two zones, which must fail over within 2 s. With the same challenge of 3 s, `lost_zone_fails_over_within_two_seconds` took 4.4 s.
The wait was that long only because a node reads its registration once a second. Both sides of a partition see many failures at once, so they now read it every 50 ms for 4 s, and the first challenge of an even split lasts 450 ms (P3).

A cluster of two is an even split too, so its nodes now challenge each other.

Still open: in an even split, an owner whose answer takes over 450 ms loses its namespaces, or is reported as unreachable. A longer wait would miss the 2 s of a zone's failover, because a dead owner looks the same. No answer is wrong.

## Cost

One round trip for each failover. With half of the registered nodes down, also one of two, a failover takes about 0.6 s longer; with over half, about 4 s in all. After a zone's loss, each node sends up to 80 more GETs.
