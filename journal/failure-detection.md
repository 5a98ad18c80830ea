# Failure detection and membership

**Problem.** A failover should take 1 s, of which the store needs about 250 ms: a head read, a claim and an activation.
That leaves about 500 ms to detect the failure, without false alarms from a store outage, a busy CPU or one broken link,
and with constant work per node.

## Options

| Option | Idle cost of a node | Why not |
|---|---|---|
| Heartbeats through the store | 10 PUTs/s: about $130 a month (computed) | An outage looks like the failure of everyone |
| Every node pings every node | 20 × N messages/s: 20,000 at 1,000 nodes (computed) | Grows with the cluster |
| SWIM (`foca`) | Constant | Random probing and suspicion take several periods to detect and `log N` more to spread. Its licence is MPL, and we also have to spread owners |
| **Each node is pinged by its three witnesses** | 71 messages/s, measured at 10 to 1,000 nodes | |

Only the last was built. The node that causes a change sends it to every node once, which takes one hop and is rare.
A comparison of 64 digests with one random peer each second repairs losses.

## Against false alarms

- Timeouts count unanswered pings, not elapsed time, so a stalled monitor accuses nobody.
- A suspicion needs a second node that answers the monitor and cannot reach the suspect. A node that is cut off therefore
  declares nothing, and one broken link causes nothing.
- The successor asks the owner once more, beside its head read. If the owner answers, the move is a planned one.
- Pings are answered on a thread that does nothing slow. Ten nodes on two cores with 128 spinning processes declared no
  failure in 20 s (`benchmarks/cluster/overload.py`).
- A node refutes its failure only after a message that it did not ask for. Otherwise a node whose outgoing requests work,
  and whose peer port is blocked, would refute forever and take its namespaces back each second.
- A node that was declared failed gets no namespace back for a while. Takeovers in 50 stalls of 1.5 s, simulated:

| Delay | Takeovers |
|---|---|
| Always 1 s | 300 |
| Doubling from 1 s | 33, above the test's limit of 30 |
| Quadrupling from 1 s, up to 60 s | 27 |

Stalls of 350 ms cause none.

## Wrong guesses

**A partitioned owner is not idle.** The simulated partition tests passed, because their owner had no clients. On real
processes, `tierkv check --scenario failover` cut an owner off from its peers only, and none of three rounds failed over
within 30 s. The owner swapped its manifest every 100 ms and won the races with the claim, until it dropped its witnesses
and could not be revoked at all. Now an owner that gets no reply for 400 ms, or learns that it is reported failed, starts no swap
for 1.2 s. The same scenario takes 0.82 to 1.01 s. The price is that pause when all of a node's peers really have died.
The first version also counted any received message as contact; a node that can receive but not send needs replies counted.

**Store requests at start-up.** A simulated start of 100 nodes cost 1,575 requests per node. I blamed head reads for
namespaces of which a node is briefly the target, and added a 100 ms settle time: 1,576 became 1,575. The cause was the
start-up purge, which read every head even with an empty cache. With that fixed it is 116, or 141 without the settle time.

## A node that loses only the store

The first design polled the node's registration every 2 s, and gave up after three failures that its witnesses did not share. That took
up to 8 s, and never noticed a node whose PUTs alone fail. Now the store layer records, for reads and for writes, since when no request
has been answered. After 150 ms the node probes, and then compares itself with its witnesses in four rounds of at least 120 ms.

| Choice | Why |
|---|---|
| A comparison, not a timeout | An outage or a slow store fails the witnesses' probes too, or stretches the rounds to twice their latency |
| Any answer ends the comparison | Under random errors, nine probes and all ordinary requests must fail while the witnesses succeed in every round |
| Probes bypass the request queue | After an outage of hung requests, a node's permits are still taken while its witnesses already succeed |
| The write probe is a PUT with an impossible `If-Match` | It needs the same permission and path as a commit, and leaves no object |
| No warm-up, settle time or move limit | The owner commits nothing, so the move is a failover |
| A probation after recovery, as after a refuted failure | Otherwise flapping access moves the namespaces each time |

Simulated at S3's latency, with 2 to 10 nodes, eight namespaces each, and errors, hangs or denials of all requests or of PUTs alone, the
time from the fault until every namespace had committed a write on its successor was 1.12 to 1.41 s in 24 runs. Outages, delays and error
rates of 30 to 100% for all nodes caused no takeover (`cargo test -p tierkv-cluster store_access -- --nocapture`).

On three real processes and the stand-in at S3's latency, with a proxy that held one node's requests or only its PUTs, the same time was
1.14 to 1.37 s in four faults. Eight outages of 4 s for all nodes, under writes, caused no takeover.

The probe is small, so a node whose large uploads alone fail, as behind a wrong MTU, keeps its namespaces.
