# Process identity

**Problem.** Release 0.1.0 counted witnesses by node ID, and accepted every datagram that had the cluster's secret. Random faults found nothing:
the simulation replaced one process at a time, at its own address, and had one bucket. Directed tests of the binary did:

| Test | 0.1.0 | Now | Change that fixed it |
|---|---|---|---|
| An owner and its read quorum are cut off, and one witness is replaced | About 3,000 reads of a deleted key in 10 s | No takeover | V1 |
| Both nodes of two are paused, replaced and resumed | 7 and 8 stale reads | 0 | V3 and T2's wait |
| A node starts on a copy of the bucket | It joins, and 2 of 9 namespaces lose their owner | No effect | V4 |
| Recorded datagrams are delivered again | 160 handovers | No reply and no move, in the cluster test | Recipient and sequence number |
| Four downloads of a registration are truncated | A duplicate evicts the healthy node | The duplicate exits | Damage needs proof |
| `repair --apply` and `node forget` cannot reach the UDP port | Both act on running nodes | Both refuse | The challenge |
| A torn registration, or a swapped disk | `ERASURE` is `complete` with the value on disk | `pending` | The directory's ID |
| One node of one, or two of two, are cut off from the store and replaced | Stale reads | **The same** | None is possible: to the old processes this is a store outage |

V1 to V4, T2's conditions, the stored lease and the proof of damage each have a planted bug that brings its failure back by itself.

## Takeover

- **Proof of exit only** needs no assumption, but a restart on new machines then needs an operator. **A lease from the store** ends cached reads in an
  outage. We presume that a superseded process has exited, but only if no named process is silent. The model finds a stale read in 8 steps without that condition.
- **The wait starts when the claimant first sees the later registration**, not at each claim. A node claims 128 namespaces at a time, so a wait for each
  claim would repeat for every 128.
- **V3's timeout counts five timer steps.** With one timer, a process that pauses during a read resumes with a timeout, which counts as finished although the store is reachable.
- **A registration lists its predecessors.** Otherwise starting a node erases the record of its clean stop or of `node forget`, and turns a revoked process into a superseded one.
- **An owner without witnesses keeps its stricter rule**: after a pause it needs a read that succeeded. V3 alone would serve in a case that 0.1.0 refused.

## Messages

- **A switch of all nodes at `tierkv upgrade`** was the first plan. A node that is cut off from the store at that time would lose its witnesses as well. Instead each pair
  of processes has one version for life. The new rules then apply before the upgrade too. The price: the separate key is used only by processes that start after it.
- **The new manifest fields need no format feature.** A 0.1.0 node drops them, which gives exactly its own rules.
- **A 0.1.0 node drops unknown fields from gossip**, so a new process would look like an old one. Its records of unknown processes only cause a read of the registration.
- **V4 does not protect 0.1.0 nodes**, and rehearsing an upgrade on a copy is a likely use of one. So a new process waits until they have found it in the store.
  With three nodes, each step of a rolling upgrade converged in 4.9 to 5.1 s, against 4.8 to 5.0 s between new nodes. None of 3,380 requests failed.
- **Wrong guess: V4 is enough for a copy.** The copy's node still listed the original nodes in its slot map, so its clients would have written to them.
  A process now lists no other node until one has shown that it knows that process.
- **A bitmap window**, as in IPsec, needs a counter for each recipient. One counter for each socket and the 256 highest numbers need no shared state on the read path.

## Tools

A heartbeat in the store would cost a PUT per node and second for a rare command. Damaging the registration on purpose would also work with 0.1.0
nodes, which rewrite it, but meanwhile any duplicate could register. So a tool writes a challenge into the registration, which the node polls anyway.

## Tests that V1 changed

A restarted witness can no longer confirm a current owner, so three planted bugs lost their stale reads. N2 and the order of T1 and T2 now matter only for 0.1.0
owners, and their tests check the rule itself. N1's scenario gets its witness named by an activation.
