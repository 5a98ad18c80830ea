# Validated time

## Problem

In 0.1.0 the store's `Date` was one vote among the peers, and an activation adopted the wall clock. Directed tests with
faked clocks (three nodes, 600 keys with a 30-day TTL) showed what random faults had not:

| Fault | 0.1.0 |
|---|---|
| One node a year fast for 1 s, during a failover | 91-94 keys lost, and the namespace stayed a year ahead |
| Two of three nodes fast | 194-210 lost in 3 of 8 runs; the node with the right clock was declared skewed |
| One node's wall and monotonic clocks jump | 196-199 lost |
| `repair` on a fast machine | 600 lost |
| All nodes restart 10 minutes slow | 600 expired and deleted keys returned |

The simulation had missed these because it moved one clock at a time, and set the TTL tolerance to infinity when it did.

## Decision

The time is an interval. Its lower end drives everything irreversible, and a reply must be the same at both ends. The
options below were compared in the `validated_time` model or by argument, not by speed.

| Option | Result |
|---|---|
| The store is one vote | The model moves the clock into the future in 6 steps |
| The store alone decides | The same, in 6 steps |
| Stop the clock at the lower end, and serve what is alive there | An expired key returns after a restart, in 10 steps |
| A node that the store contradicts serves nothing | Safe, but a store that is 4 s fast stops the cluster, also for keys without a TTL |
| In an outage, owner and witness compare monotonic times | Fails if both jump, in 10 steps. So a node with a gap between two updates has no vote until the gap is confirmed |
| Refuse every relative TTL in a dispute | A 4 s error would refuse all writes of a table with a 30-day TTL. A TTL of 100 times the interval is accepted instead |
| Ignore wall clocks that the store and the monotonic time outvote | Wrong if nodes and store started slow and only the nodes were corrected. It is done only if some peer's wall clock agrees with the store |

## Reads

- To learn whether a reply depends on uncertain data, the server renders it for both candidates and compares the bytes.
  A table of the fields that each command needs would be faster, but a missing row would be a wrong answer.
- One atomic with the oldest queued evaluation time does not remove the write lock from cold reads: the expiry is known only
  after the load, and by then the connection's own later write may have replaced the queued version. Writers therefore mark
  the earliest expiry that they read in one of 1,024 buckets, and only a read past that time takes the lock.
- A pruned row is cached only at a published time. Using the time that witnesses hold would save a swap, but a DEL could then
  not see that it has an expiry to make durable.
- Caching pruned rows hid expiries from `EXEC`, as compaction does. Watches now pin both.

## Wrong guesses

- A namespace clock that starts ahead of its source first stood still. That lengthened short TTLs by the whole lead, and an
  existing scenario failed. It now runs at 90% speed.
- The backward correction was 100 ms per update, until updates became more frequent than one a second. It is now a tenth of the elapsed time.
- Reading the statistics updated the validator, so the simulation's monitor hid the gaps of paused nodes.
- Stamping ledger entries with the upper end is safe, but a store that is a year fast would then block imports for a year.
  Entries get their time from the first commit after the dispute.
- An undisputed time is no upper bound either. A random seed let a wall clock step back 1.4 s, and an import restored a deleted
  field. Ledger times now also respect the upper end of the store's date.
