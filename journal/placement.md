# Placement

**Problem.** Every node must compute the same owner for each namespace, from the members alone. There are only about
three namespaces per node, so one too many is 33% more load, and each needless move makes 2.5 TB cold.

## Options

| Option | Balance | Problem |
|---|---|---|
| Plain rendezvous hashing | Poisson with mean 3: 5% of nodes own nothing and 8% own six or more (computed) | Not built |
| Rendezvous with bounded load | Within one | A change displaces namespaces from full nodes, and those displace others |
| Keep current owners, and place only orphans and surplus | Within one | Not built. It depends on the ownership table, about which nodes disagree exactly during a failover. A restarted node would get other namespaces than those on its SSD |
| **Homes by order of joins, then bounded-load rendezvous for the rest** | Within one | Needs the time of each first registration |

Namespaces moved, with three per node (`cargo test -p tierkv-cluster homes_move -- --nocapture`; the failure is the mean of ten):

| Nodes | Join: bounded load | Join: homes | Failure: bounded load | Failure: homes |
|---|---|---|---|---|
| 10 | 8 | 2 | 7.0 | 3 |
| 40 | 11 | 2 | 13.0 | 3 |
| 200 | 15 | 2 | 22.3 | 3 |

A home is found by replaying the joins: node `i` takes `floor(M / i)` namespaces from the fullest nodes, by its rendezvous
score. That is a pure function of the registrations, and it moves the minimum. Failed, stopped and forgotten nodes keep their
homes, so a rolling restart returns every namespace to its cache, and the standby is simply the target if the owner were down.

Greedy placement under these load limits has a useful property: the result does not depend on which displaced namespaces
have already been claimed, because ownership is not an input. Two nodes compete only while their member lists differ.

## What went wrong

The first version replayed all joins whenever the roster changed. I expected that to be negligible. In a simulated start of
1,000 nodes it took 80% of the CPU time: 1,000 sorts of 3,000 scores on each node, again and again. `Homes` now keeps an
undo log and replays only from the first join that differs.

## One standby for a node and for a zone

The standby was the target if its owner alone were down. A zone's loss changes the load limits, so the same greedy order could send a
namespace to a node without its warm copy. Standbys are now chosen per zone: each home spreads its namespaces over the other zones, within
the loads that the zone's loss would allow. With 40 nodes and 480 namespaces, at most 1 of a zone's 160 then goes elsewhere. With 9 nodes it
is 40 of 160, because even loads after a single failure also need the nodes of the same zone.

## Standbys after a failure

With loads within one, the 12 nodes that had taken a failed node's namespaces were full, so every other node's successors changed. On 40 machines,
nodes were then standby for 0 to 28 namespaces instead of 12. They downloaded up to 1 GB/s together and evicted their warm copies: after four minutes
of faults and false ejections, 1 of 480 copies was warm, and a zone loss needed 76 store reads per 100 fetches.

A standby may now exceed its share by an eighth, so one failure changes only the roles that involve the failed node. Those wait three minutes
before they download anything, which covers a restart. With both changes, no false ejections and a 14% larger SSD, a similar schedule ended with 230 warm copies and 14 store reads.
With fewer than eight namespaces per node the excess is zero, and nothing changes.

## Limits

- Each forgotten ID keeps its homes, which are then placed by bounded load. A cluster that replaces most of its nodes under
  new IDs approaches the bounded-load column. Reusing the ID of a replaced machine avoids that.
- A node that first registers with a clock behind its predecessors' is inserted earlier in the order, and moves more than its share once.
- Load is counted in namespaces, not in traffic or bytes.
