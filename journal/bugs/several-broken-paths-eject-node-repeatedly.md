# Three broken paths to one of eight nodes eject it repeatedly

- ID: 0.3/relay-check-4, 0.3/ejection-check-1
- State: open
- Found by: an independent model tester
- Test: the expected failure `known_bug_three_broken_paths_of_seven_make_a_node_unreachable_at_most_once` in `crates/tierkv-server/tests/server/peer_links.rs`

## Symptom

Three of seven peers could not open connections to one node. Its reachability changed 2 to 13 times in 75 s. Few namespaces moved, and no later write failed.

## Cause

Each vote on a node's reachability samples five peers anew, so its result varies while about half of them fail. In the test, it changed 8 to 10 times.

## Fix

An attempt let the five voters that found a node unreachable also decide on its return. On eight real nodes, the reachability then changed once in 75 s instead of 8 times.
It was undone: the node then held a small cluster's only ejection for as long as the paths stayed broken, although relays could serve them.
A slow node, or one with stalled uploads, kept its namespaces meanwhile (0.3/ejection-check-1). A fix must let such a node take over the ejection.

A majority of more voters was rejected. It would keep a node whose paths to a third of its peers lose data, and [those are not relayed](broken-peer-path-fails-commands.md).

## Cost

None. Each of the repeated ejections still counts toward the limit on ejected nodes, and so can delay that of a slow node.
