# Linearizable reads of a replica

**Not merged.** The code, the model and rules Q1-Q7 are on the branch `replica-reads`.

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
| **Marks on the witnesses** (Q1-Q7) | A p99 of 4 ms | Unchanged | Chosen |

One promise narrows: if the replica and enough witnesses are all silent, the owner cannot commit although it reaches the store. So no term opens where one node or one of several zones holds them all.

## Differences from the review

- **FLUSHALL and ingests end the term,** and a new one opens within 500 ms. The review gave each a mark and a batch number. Ending needs no further rule, and covers restores and drops too.
- **Every swap in a term runs a round,** also an idle one. So the published clock is always held by the witnesses, and no user of it had to change.
- **The owner's wait (Q3) outlasts the term.** The model gives a stale read after 13 steps otherwise.
- A term has one replica, and its number is that of its manifest.

## Evidence

`tests/model/src/replica_reads` has four configurations for CI and a larger one, and 23 weakened rules. 22 had a counterexample; the model was then changed for `FirstMarkIsVisibleBatch`, and has not run since. The simulation has 15 planted bugs of these rules.
Only the model shows that a replica needs the marked clock: in four scenarios with skewed or stepped clocks, the simulation found no stale read without it.
Random faults found most of them only after hundreds of seeds. Cuts of single links that are too short for a failover (`terms.rs`) find them within 20.
The simulation also found an owner that could never end its term, after two machines were replaced without proof of their exit. The status now names the command that ends this wait.

## State

The feature `ReplicaReads` is unstable. `Cluster::open_replica_readers` and `ReplicaReader::read_keys` work, and `TIERKV STATUS` gives each namespace's `replicas` and `unprotected_reason`. Open:

- The branch passes clippy, but its tests have not run since its rebase onto the warm standby.
- No port calls them, and nothing hedges. An entry node would send a batch with `has_only_independent_reads` again from `send_batch`, with a new header flag for `Executor::execute_batch`. It does not know the replica's address yet.
- `ReadScope::Caches` looks only in RAM. `Tree::load_cached` would add the SSD.
- **Overdue writes (R4).** A queued transaction may have read a key that has since expired. The owner then delays reads of its other keys; a replica cannot know of it, and returns their old values. Each key stays linearizable, but not the order of that expiry and those reads. The models have one key, and the simulation's expiry clients read no replica.
- A restored bucket, `presume_exit` and a lost head are not modelled with terms.
- An idle namespace's closed time does not advance, so its replica refuses rows that have expired since the last swap.
- Rounds use the shared peer socket, and their cost is not measured.
