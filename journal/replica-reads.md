# Linearizable reads of a replica

## Problem

A fetch of 200 rows touches every node, so one dead owner stalls all of them: on six nodes, for up to 1.2 s. Failure detection alone takes 300 ms.

## Options

From a design review; its figures come from a queueing model.

| Design | Owner dies | Writes | Verdict |
|---|---|---|---|
| Faster failover | A p99 of 335 ms at best, and no help in a store outage | Unchanged | Not enough |
| The replica asks the owner for its batch | No help | Unchanged | Rejected |
| Invalidate, then validate | Keys of pending batches wait: 3% to 45% of wide fetches | Wait for every replica | Rejected |
| Leases | Helps | Wait for a failed holder | Trusts clocks |
| **Marks on the witnesses** ([Q1-Q8](../docs/design/protocol.md#replicas)) | A p99 of 4 ms | Unchanged | Chosen |

One promise narrows: if the replica and enough witnesses are all silent, the owner cannot commit although it reaches the store. So no term opens where one node or one of several zones holds them all.

## Differences from the review

- **FLUSHALL and ingests end the term,** and a new one opens within 500 ms. The review gave each a mark and a batch number. Ending needs no further rule, and covers restores and drops too.
- **Every swap in a term runs a round,** also an idle one. So the published clock is always held by the witnesses, and no user of it had to change.
- **The owner's wait (Q3) outlasts the term.** The model gives a stale read after 13 steps otherwise.
- A term has one replica, and its number is that of its manifest.

- **A replica that is a witness needs both other witnesses.** With the review's quorums, the loss of two of 40 nodes stopped the writes of a namespace until an operator acted.
  Now that takes three. The price: if the owner's zone is lost, such a namespace has lost a witness too, and its reads wait for the takeover.
- **A successor ends the term of a dead replica beside the revocation.** After the activation, that added 600 ms to a restart of all nodes.
- **The owner record names the replica.** Computing it from the layout would fail when it matters: the owner's failure changes the layout.

## Overdue writes

The review missed [R4's overdue writes](overdue-writes.md). `MULTI; GET lease; SET a new; EXEC` finds the lease, and stalls. After the lease's expiry the owner delays reads of `a`, but the replica returned the old value.
The transaction then seemed to have seen the lease long after its TTL. Only the last option was built; the others were argued.

| Option | Verdict |
|---|---|
| Refuse all reads 1 s after the closed time | Sound, but ends with the owner, which is when the replica is needed |
| Send each dependency with its batch | The replica cannot know that it lacks a batch |
| Announce it to the witnesses before the upload | A pause before that round leaves an evaluated request that must not commit, so the owner would have to fence itself |
| A horizon for every used expiry | On a namespace with many TTLs it would stay within seconds |
| **Refuse a row with a recent expiry, and use a horizon only for expiries that the row cannot show (Q8)** | Chosen |

A request that needs a lower horizon is discarded, as in B2, and runs again after one round. The horizon goes a quarter further, and may rise after a third of its lead. So steady traffic with a TTL of 60 s waits for a round every 15 s.
A read that waits for a commit is a queued request too, but cannot be discarded. It fails instead if its reply has data that expired over 500 ms ago, which stays within the promised second.

For a namespace without commits, a swap could advance the closed time, but one a second on 480 namespaces costs $6,000 a month. A round every 2 s lets the witnesses hold the clock instead.

## Evidence

`tests/model/src/replica_reads` has five configurations for CI and a larger one, and 28 weakened rules, each with a counterexample.
Only the model shows that a replica needs the marked clock: in four scenarios with skewed or stepped clocks, the simulation found no stale read without it.
Random faults found most planted bugs only after hundreds of seeds. Cuts of single links that are too short for a failover (`terms.rs`) find them within 20.
The simulation also found an owner that could never end its term, after two machines were replaced without proof of their exit. The status now names the command that ends this wait.

With `--replicas`, the simulation's clients of expiring rows, collections, scripts, ingests and erasure read replicas too. A restored bucket, `presume_exit`, a lost head, moves and drops have directed scenarios, but no model with terms.
The wait for the end of a term is a second barrier, which hid some planted bugs of revocation. Those scenarios now run with standbys, and plant their bug without.

## Cost

[Write latency does not change](feed.md#figures). With hot keys on 12 nodes of one core, `tierkv bench faults` gave a steady fetch p99 of 8 to 9 ms with terms, and 4 to 5 ms without. We suspect the owner's wait (Q3).
Two changes shorten it, and neither is measured: a worker delivers a commit round's votes without the peer thread, and a key that only later batches write no longer waits.
The CPU time of a replica's round is not measured by itself.

## Limits

The replica refuses a row with data that has expired since it last heard from the owner, or up to 3 s earlier. It refuses all rows once a queued write may be overdue because of another key, or of a TTL that is itself queued.
So where writes use TTLs that way, it outlasts a dead owner by half of the shortest remaining TTL.

A full send buffer, full memory or a differing sample discards the replica, and the next one starts at a flush, after 1 to 60 s. `standby_interval = 0` keeps none.
