# Reads through the loss of a zone

## Problem

When one of three zones froze, 2.8 s of wide fetches were late or failed, although every namespace had a [replica](replica-reads.md) in another zone. The floor is 1 s.

## A replica that is a witness

An owner has a witness in each zone. A replica that is one of them needs the marks of both others (Q5, Q7), and loses one with the owner's zone. In the simulation, such a fetch waited 521 ms for the takeover.
Only the last option was built; the others were argued.

| Option | Verdict |
|---|---|
| Let that replica use its own mark and one other | The loss of those two nodes would stop writes until an operator acts |
| No witness in the owner's zone | One of the other zones would hold two, and its loss would stop the owner's reads |
| Witnesses that avoid the standbys | An owner's standbys are on all other nodes of a small cluster, and cells would no longer share their rounds |
| Other witnesses for each namespace | An owner would need several rounds for one batch of reads |
| **Standbys that avoid the witnesses** | Chosen. No rule of the protocol changes |

The price is balance. With 480 namespaces in three zones (`cargo test -p tierkv-cluster standbys_are_no -- --nocapture`):

| Nodes | Standbys that were witnesses | Most standby copies on a node, before | After |
|---|---|---|---|
| 9 | 160 | 54 | 80 |
| 12 | 120 | 40 | 54 |
| 24 | 62 | 22 | 24 |
| 40 | 36 | 13 | 13 |

- With fewer than six nodes outside the owner's zone, the others could not take its namespaces, so nothing changes. Three nodes need no change: they have two witnesses.
- Placement avoids the witnesses that an owner has while no node is down, so that a failure changes no standby. A substitute witness can be a replica.
- The rule starts with `tierkv upgrade`, because nodes of 0.2.0 must compute the same targets.
