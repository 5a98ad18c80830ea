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

## The takeovers

With that placement, replicas answered the first second in at most 22 ms. Then 1.2 to 1.9 s of fetches were late all the same, and 28 failed at 220,000 operations/s. That matches the earlier failures after 2 s, whose cause was not known.
The new counter `replica_refusals_total` showed 7,785 and 13,244 reads without a term, and under 700 uncached ones. On 12 nodes the loss starts 160 takeovers, 320 witness changes and over 500 flushes at once, and the takeovers needed 3 s.

| Cause | Change |
|---|---|
| A replica gives its rows to the takeover, and nobody answers until that has installed its route. Each step in between waited for a whole queue of control tasks | A replica's takeover is an urgent task, and the replica adopts its latest tree before it gives up its rows |
| A successor's new witnesses had not read the head yet, so its reads were confirmed by the store | The replica goes on answering until a quorum of them can vote, for at most 400 ms |
| Witness changes competed with the takeovers | While its quorum remains, an owner replaces a failed witness after 25 ms for each namespace of a node, at most 1 s, and spreads these changes over twice that time |

The last change leaves a namespace with two witnesses for up to 3 s longer, and up to 0.9 s on 40 nodes. The three were measured only together.
In one run each of a debug build in which all takeovers were urgent, with 12 nodes on four cores at 20,000 operations/s, refusals without a term fell from 1,251 to 80, store confirmations from 309 to 0, and the slowest fetch from 1,102 to 88 ms.
[The release builds' figures](hedged-reads.md#after-the-changes-for-a-lost-zone) show that they also shorten the takeover of one node.

## Failures and wrong guesses

- The profile of the collapse was flat, with 10% in hedges, and suggested a longer backoff for refused hedges. That was not built, because the refusals were a symptom.
- The delay changed the schedule of one random fault test, which then did not converge. The cause was older: a challenge (P3) waits four times as long as its upload took, and a pause of 37 s had counted as that.
- At first every takeover was urgent, and replayed its logs in a further task. That schedule took one request-path seed 29% over a `client_buffer_limit` of 2 MiB. The cause was not traced, and the narrower change only avoids that schedule.
- With the delay, a scenario with three namespaces on each node no longer caught its planted bug; why was not found. A node with fewer than eight namespaces has no delay, and needs none.
