# Nodes that were cut off took namespaces from healthy ones

- ID: cluster-7
- State: partly fixed
- Found by: an independent model tester of the cluster layer
- Test: `minority_takes_no_namespace_from_a_running_node`, `known_bug_one_of_two_equal_zones_takes_no_namespace_from_a_running_node` in `crates/tierkv-cluster/tests/cluster/recovery.rs`

## Symptom

Two of eight nodes took up to 11 of 48 namespaces, which the other six then could not serve.

## Cause

Two witnesses suffice to declare a failure and to revoke.

## Fix

Before a failover, the claimant pings the registered nodes. If its side has fewer than half, it claims only from an owner that does not answer a challenge through the store.

Still open: an even split, as with two zones. Until the challenge ends after 3 s, it looks like the loss of a zone, which must fail over within 2 s. No answer is wrong.
Challenging in an even split too was tried. No namespace is then taken, but `lost_zone_fails_over_within_two_seconds` takes 4.4 s, so it was not kept.

## Cost

One round trip for each failover. With over half of the registered nodes down, a failover takes about 4 s.
