# Three broken paths to one of eight nodes eject it repeatedly

- ID: 0.3/relay-check-4
- State: fixed
- Found by: an independent model tester
- Test: `three_broken_paths_of_seven_make_a_node_unreachable_at_most_once` in `crates/tierkv-server/tests/server/peer_links.rs`

## Symptom

Three of seven peers could not open connections to one node. Its reachability changed 2 to 13 times in 75 s. Few namespaces moved, and no later write failed.

## Cause

Each vote on a node's reachability sampled five peers anew, so its result varied while about half of them failed. In the test, it changed 10 times.

## Fix

The five voters that found a node unreachable also decide on its return, while all of them are live. The condition for an ejection is unchanged.
On eight real nodes, the reachability then changed once in 75 s instead of 8 times.

A majority of more voters was rejected. It would keep a node whose paths to a third of its peers lose data, and [those are not relayed](broken-peer-path-fails-commands.md).

## Cost

The node owns nothing until fewer than three of those voters fail, although relays might serve them. Meanwhile it counts toward the limit on ejected nodes.
