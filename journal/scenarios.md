# The black-box check and the scenarios

## Problem

The promises had to be tested by code whose author had not read the engine, tree, cluster or server, on real processes,
without privileges. The store layer's source was read later, to fix the two failures in [store-congestion.md](store-congestion.md).

## Choices

| Question | Options | Choice |
|---|---|---|
| Partitions on one machine | Network namespaces need root. Relays need nodes to advertise them. | Relays. The UDP relay finds a datagram's sender through `/proc`, so it can cut single directions. |
| Crash points | Hooks in the node, or a relay that reads the HTTP request line | The relay: the released binary is tested, and a kill can land between "applied" and "replied". |
| Reads from former owners | Blocking readers with short timeouts, or a reader that never waits | The second. A blocked reader's request predates the takeover, so a stale answer to it would be legal. |

## What it found

| Finding | Found by | State |
|---|---|---|
| A pipelined read overtook a read-only transaction before it and returned older state | Linearizability, in each of the first four runs | Fixed |
| An owner cut off from its peers kept its namespaces for 30 s | `failover` | Fixed |
| A starting node exited on a damaged download of the cluster record | `faults`, seed 17 | Fixed |
| A starting node exited after six damaged downloads of its own registration | `faults`, seeds 9103 and 9105 | Fixed: damage in transit counts as an outage, which a start retries. With 70% of downloads damaged, 7 of 25 starts exited before, and none after |
| Time without an owner did not count toward `read_timeout` (2.4 s) | `cold-start` | Fixed |
| Requests waited about 1 s in the listen backlog of a starting node (2.8 s in all) | `cold-start` | Fixed |
| Congestion collapse, and a livelock of log replay | `cold-start` with 40 nodes only | Fixed |
| `TRYAGAIN` renewed itself forever on connections that never pause | `cold-start` with 40 nodes only | Fixed |
| Standbys logged collected tables as damaged | Logs of the 30-minute run | Changed; not rerun |
| One orphan outlived a quiet period of 3 minutes | `churn`, after 622 kills | An abandoned upload now starts a scan |
| Packet loss did not count as congestion, and merged reads filled the link | `cold-start` with 40 nodes only | Fixed: [store-congestion.md](store-congestion.md), [store-merged-fetches.md](store-merged-fetches.md) |
| Takeovers took 17 s under one cap | `cold-start` with 40 nodes only | 6 s: [store-rate-limits.md](store-rate-limits.md) |
| A read waited for several takeovers in turn (4.3 s) | `cold-start` with 40 nodes only | Fixed |
| Resident memory rose in steps after the queue limit | `outage`, after minutes | Fixed: [memory-limit.md](memory-limit.md) |
| Writes stall when other processes take the cores | `churn` | Open; see the last section |

## Where the test was wrong

Each of these failed first, and the test was changed, not the system. No second author has reviewed the changes.

- The first run blocked no datagram, because peers advertised their own address. The condition "partitions take effect" caught it.
- "No write is acknowledged in an outage" failed twice. A DEL of an absent key needs no commit, so the generator no longer
  sends one. And an acknowledgement from before the outage can wait 3 s behind another write's timeout on the same
  connection, so the first 6 s are now excluded instead of 2.
- The queues never filled, because repeated writes of one key are queued once. Most outage writes now create rows.
- "Hedges stop under throttling" counted hedges from before the first refusal. It now starts one sample later.
- The churn run silently stopped sending deletes ([benchmark-oracle.md](benchmark-oracle.md)). A condition now guards that.
- "No byte range is in flight twice" compared two totals, which 368,000 hedges satisfied trivially, and counted an owner and its standby as one
  client. It now counts for each node and each 5 s interval, so the allowance under throttling is zero.
- The outage gave a single node 2 threads, and so one thread for flush and compaction. That, and not hashing or the stand-in, was its limit of
  65 MB/s: with the default of 8 the same build drained 1 GB in 41 s. Nodes now get their share of the cores. With 32 threads and a 16 MB queue, one of two
  runs grew by 55 MB against 52 allowed, so the short versions keep their 2 threads.

## Wrong guesses about the machines

S1 was planned with the stand-in on a machine of its own. Loading 2.3 GB wrote 9 GB to it, which its network path could not carry
at the full write rate, so S1 ran with everything on one 8-core machine. There, draining 40 queues of 100 MB made the stand-in
buffer 7 GB of uploads, and the kernel killed it. Queues of 25 and 50 MB drained in 22 and 37 s. A 20-minute outage with 50 MB queues
would have been the right first run. S2 with 1 KiB rows overloaded the generator's link once the hit ratio rose, so it uses 256 bytes.

## Earlier results

One run each, 40 nodes unless stated.

| Build | Run | Result |
|---|---|---|
| 0.1.0 and before | S1, 20 min, 100 MB | Late growth 10.1 and 14.3 MB (11 allowed); the stand-in was killed in the drain |
| | S1, one node, 1 GB | No drain in 120 s with 2 threads. With 8: 41 s, and a cold miss of 2.1 s at a `read_timeout` of 1.8 s |
| | S2, one cap | Slowest read 3.9 and 4.5 s, `TRYAGAIN`, 1.3% hedges |
| | S2, for each prefix | Slowest read 8.2 s, 93% of writes acknowledged |
| | S3, 1 h on an overloaded machine | 158,267 tables, 622 kills, one orphan; 4.3 million of 6.3 million writes `INDETERMINATE` |
| Adaptive merge limit | S2, one cap | Slowest read 3.9 s; 4 `INDETERMINATE` writes instead of 2,721 |
| Also `read_timeout` 1.5 s | S2, one cap | 1.9 s after the takeovers, 4.3 s during them |
| Also loss as congestion, faster replay, one hold for a backlog | S2, one cap; for each prefix | 2.01 s; 2.26 s |
| Also half the hold while the store is overloaded | S2, for each prefix | 1.99 s: the first holds began before the node knew of the overload |
| Also the overload is checked during the hold | S2, 16 prefix groups | 1.78 s, passed |
| The same | S2, one cap, the stand-in on a machine whose link carried 220 MB/s | Slowest read 1.86 s and 99.8% of writes, but failed: the link and not the cap was the limit, so throttling lasted 25 s, with 1.06% hedges |
| The same | S1, 200 MB queues, 125 s | Stopped before its report: the drain left 1.8 GB of the disk, so the recorded runs use 150 MB |

The first run with prefix groups also held all log segments to one group's 220 GETs/s, and most takeovers did not finish. Logs now get the sum of the groups' limits.

Two early outage runs had cached reads fail with `UNAVAILABLE`. That did not recur in more than ten runs, one of them beside two busy loops for each core. The likely cause, not
confirmed, is a confirmation that timed out on an overloaded machine, since it cannot fall back to the store in an outage.

## Background threads on a busy machine

Flush and compaction run at nice 10. Beside three busy loops for each core, the churn run acknowledged 245 writes/s, and 850 when all processes had the same priority.
With one loop for each core, the short churn check replaced 65,000 tables an hour and failed; the other five short checks passed, and all six passed on 2 idle cores. An unprivileged thread cannot raise its
priority again when writes wait for it, and the low priority protects read latency, so it stays.

## Other runs of the final series

At `96cbc88`, failover took 0.78 to 0.94 s after a kill, 0.83 to 0.88 s after a pause and 0.94 to 1.33 s after isolation. The default scenario passed with
seeds 1001 to 1003 (100 s each, 431,303 reads). At `e806d76`, five nodes on separate machines passed 30 minutes of external faults with 3.1 million reads.
