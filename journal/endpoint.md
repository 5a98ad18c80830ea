# One endpoint for all keys

## Problem

A cluster client talks to every owner of a fetch, and each owner then asks its witnesses: two round trips between zones. The cluster
code of client libraries also lengthens failovers and reorders pipelines (`client-retries.md`), and plain clients could not connect.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Securing the link | TLS 1.3 with one raw public key, derived from the peer secret. rustls was already a dependency | Noise needs a second set of cryptographic crates and its own stream adapter. rustls has no external pre-shared keys |
| Running a message on the owner | A pooled `Session` of the cluster port, so that every rule has one implementation | One relayed connection for each client and owner: 10,000 clients and 1,000 nodes give ten million |
| The deadline of a forwarded write | Bounds on the offset of the two monotonic clocks, from the link's responses | A remaining duration does not count the time in a stalled link. Wall clocks jump |
| A reply to a lost write | `INDETERMINATE`, after the owner fences the link or a higher epoch answers | Disconnecting at once: redis-py and ioredis then send the write again |
| `MULTI` over several slots | An error that names `split_transactions` | Splitting by default would silently drop atomicity |

The first rule had messages of only reads or only writes. A pipeline that alternates `INCR` and `GET` on one key then needs one commit
for each pair, and passes `write_timeout` after about 30 pairs. So reads between two writes travel with them. The price is that such a
read cannot be repeated after a lost link; the model finds the violation if it is (`RepeatReadBeforeLostWrite`).

The owner cannot see the client's socket. It returns an overtaken write, and the entry node repeats it after a close check. On a hot key
another write arrives during every transit, so from the third attempt a close within one round trip of the check was disregarded.
A [reservation of the slot](delayed-writes.md#a-contended-key-on-the-endpoint) has replaced that.

## The entry node's round

The first plan skipped the owner's round only for rows in RAM. With most rows on the SSD that would have saved nothing, so the ticket of
a whole message is delegated, and the owner checks its epoch and witnesses once, after the last lookup. On a simulated network with 2 ms
each way, a fetch from four owners takes 4 ms. An entry node that is a witness votes locally, so three nodes need no datagram at all.

## Cells

Calculated for random rings with three zones (100 rings of 40 nodes, 10 of each other size), and fetches of 20 uniform rows. Each entry
is the mean over the rings, without and with cells.

| Nodes | Witnesses asked for one fetch | Owners of the busiest witness | Most owners that share two witnesses |
|---|---|---|---|
| 40 | 17.5, 10.0 | 10.2, 12.4 | 4.8, 9.5 |
| 200 | 32.0, 27.6 | 14.6, 16.3 | 6.2, 10.1 |
| 1,000 | 38.1, 36.9 | 18.8, 19.9 | 8.2, 11.2 |

The guess that cells would multiply the busiest witness's load was wrong with zones: the search for other zones already concentrates it.
In one zone it would rise from 3 owners to 10, so such a cluster has no cells. Beyond 200 nodes cells of 10 gain little. Neighboring cells
can share two witnesses: in 5 of the 100 rings that pair served over a quarter of the 40 nodes, at most 14. Cells of consecutive ring
indexes would all be full, but one failure would shift every later cell and replace most witnesses.

## Cost

One 8-core VM, over loopback: 4 nodes of one core with 12 namespaces, the stand-in at S3's latency, and `tierkv bench` with its defaults
(20,000 rows read in fetches of 20, and 3,000 writes, each second; all rows in RAM). One entry node took all traffic of the endpoint.
Three alternating runs of 4 s for each build; no answer was wrong or an error. The VM cannot delay packets, so this shows the cost of
the extra hop, and not the saved round trip between zones.

| Build and port | Fetch p50, ms | Fetch p99, ms | Write p50, ms | Server cores | Client cores |
|---|---|---|---|---|---|
| Forwarding only: cluster port | 0.36-0.39 | 3.5, 3.8, 4.2 | 101-104 | 0.98-1.17 | 0.42-0.48 |
| Forwarding only: endpoint | 0.62-0.72 | 82, 3.8, 4.2 | 108-113 | 1.38-1.52 | 0.27-0.36 |
| With entry rounds: cluster port | 0.30-0.34 | 2.7, 2.3, 2.2 | 101-103 | 0.90-1.02 | 0.39-0.41 |
| With entry rounds: endpoint | 0.43-0.72 | 90, 3.3, 2.2 | 109-111 | 0.97-1.16 | 0.26-0.30 |

The second build has other changes too, so compare the ratios: the endpoint's server CPU fell from 1.3 to 1.1 times the cluster port's.
A write is slower because it waits for the previous commit of its connection and slot.

The p99 of each first run came from the TLS library, which collects entropy at its first use, on the event loop of each end. On a busy
machine the first fetch took 186 to 280 ms. With the generator seeded at startup it takes 8 to 27 ms, in a debug build.

## The forwarding path

The roofline is the number of messages. A fetch of 20 rows from 40 nodes is 27 exchanges: the client's, 16 with owners and 10 with witnesses. Valkey needs 16.
In a profile of 40 nodes on one 8-core VM the kernel had 50%, Tokio 12%, TLS 5% and forwarding and links 5%. No function of ours had 2%, so the guess of a hot spot was wrong.

These were changed and measured together: one timer for each link, in four shared phases; a response sent in the poll that produced it; one session
pool for each thread; and a hedge timer that sleeps until a round is late. The server CPU of a fetch fell from 2,630-2,830 to 2,430-2,540 µs, in three alternating
runs of `python3 -m benchmarks.cluster.forwarding --nodes 40 --fetch-rate 1500`. Nearly every message there wakes a process with cold caches. A later build took
2,580-2,810 µs, and its cluster port 2,540-2,560. Four busy nodes gained nothing: 261 µs against 262-265, with 175 on the cluster port.

Not built: witness queries inside link messages, which would save about 4 of the 27 exchanges.

The same benchmark found nodes that used a whole core while idle, after 23 of 1,200 bursts. The loop kept polling because io_uring's task-work flag was
set with no work left. It now ignores the flag after two empty runs, and none of 1,200 spun.

## Forty machines

Forty VMs with two AMD EPYC cores, in three zones. Each ran a one-thread node, a Valkey primary without persistence, and a generator that used the next
machine of its zone. Idle round trips took 1.8 to 3.1 ms within a zone, and were set to 10 ms between zones. Packets pass through user-space tunnels on the same
two cores, and up to 15% of the CPU time was stolen. One million hashes of 256 bytes fit in RAM; Zipf 0.8; 0.15 writes for each read.

```sh
run() { benchmarks/fleet/compare_ports.py inventory.toml "$HOST" "$@"; }    # of 4bf5ca24; on every machine, after host.py start
run start-valkey; run join-valkey; run load --run 1 --targets valkey cluster
run measure --run 2 --at "$TIME" --read-rates 20000 60000                   # with --kill HOST for the loss of a node
run report --run 2
```

Ranges are three alternating runs, and other rows one. A percentile is the median over the generators' intervals of 4 s, which have only 100 fetches
at the lowest rate. Costs are for each fetch, with its writes and all background traffic. No request failed, and no answer was wrong.

| Reads/s | System | p50, ms | p99, ms | Server CPU, ms | Client CPU, ms | Packets | Between zones: packets, KB |
|---|---|---|---|---|---|---|---|
| 20,000 | Valkey | 11.7-11.8 | 21-22 | 2.0 | 0.90 | 59 | 39, 7.2 |
| | Endpoint | 15.8-16.7 | 25-30 | 7.6 | 0.51 | 98 | 54, 10.2 |
| | Cluster port | 24.8 | 61 | 7.2 | 0.91 | 126 | 75, 11.1 |
| 60,000 | Valkey | 12.7-13.3 | 24-26 | 1.2 | 0.68 | 50 | 34, 6.4 |
| | Endpoint | 28.8-30.4 | 55-65 | 3.8 | 0.35 | 82 | 45, 9.2 |
| | Cluster port | 46.9 | 80 | 2.9 | 0.70 | 90 | 58, 8.4 |
| 120,000 | Valkey | 19.1 | 43 | 0.7 | 0.53 | 46 | 31, 6.1 |
| | Endpoint | 79.7 | 173 | 2.3 | 0.24 | 66 | 36, 8.7 |

At 20,000 reads/s the endpoint's p50 is 1.35 to 1.42 times Valkey's, and its p99 1.18 to 1.34 times. The hop to the entry node alone makes 1.2, so 1.0 is
out of reach. **The limit of 1.4 is missed at higher rates**, and the reference rate of 400,000 was not tried. The probable cause is queueing in the tunnels:
18 machines are witnesses, receive three times the others' datagrams and were 63 to 76% busy, and every fetch waits for ten of them.

One node was killed at 60,000 reads/s; it was no generator's entry node. Through the endpoint no fetch failed in two runs, p99 was 1.2 to 1.8 s for
one or two seconds and then normal, and the slowest fetches took 1.56 and 2.07 s. On the cluster port 771 fetches failed within two seconds.

Two earlier attempts were discarded, because the oracle reported answers that the script had caused. In one, Valkey's cluster had not formed, so some
generators loaded no rows. In the other, slow generators ran into the next step and read its values.

## Larger clusters

The same machines ran five nodes and five generators each, at 20,000 reads/s through the endpoint. Every node had 199 inbound links, at most 449 sockets
and at most 76 MB resident. A fetch cost 184 packets with the background traffic of 200 nodes, p50 was 33 ms, and nothing failed.
At 40,000 reads/s the machines were saturated: p50 was 315 ms, and 229 writes failed.

| Calculated for four threads, and 500 fetches/s on each node | 40 nodes | 200 | 1,000 |
|---|---|---|---|
| Owners and witnesses of a fetch; at most 20 and 40 | 16, 10 | 19, 28 | 20, 37 |
| Requests and responses that the average node sends each second | 26,000 | 47,000 | 57,000 |
| Links of a node, in both directions | 312 | 1,592 | 7,992 |
| Heartbeats that it sends on idle links each second | 31 | 159 | 799 |

## Client libraries under faults

`tests/clients/fault_matrix.py` runs each library's fetches, counters, `SET`-`DEL` pipelines and scans on three nodes, with faults of 8 s.
Settings are the defaults, except GLIDE's timeout. Neither Debian nor conda-forge packages Jedis or rueidis, so they were not run; a server test sends rueidis's `CLIENT TRACKING`.

| Another node is | Endpoint: longest fetch, s | Read errors | Cluster port: longest fetch, s | Libraries whose fetches got errors |
|---|---|---|---|---|
| Killed | 0.9-1.1 | None | 0.8-1.9; go-redis 1.0-8.5; node-redis 5.7-5.9 | redis-py 7, Feast, GLIDE, go-redis, node-redis |
| Paused | 0.9-1.1 | None | The whole pause; go-redis 6-8 | GLIDE, go-redis |
| Cut off from its peers | 0.9-1.0 | None | 1.4-1.7 | None |
| Restarted or added | Under 0.1 | None | Under 0.3 | None |

Through the endpoint no answer was wrong. With its default timeout of 250 ms GLIDE also got none wrong, but timed out in each fault.
On the cluster port redis-py 8 once resent an increment that the killed node had applied. When the entry node itself
was killed or paused, redis-py or ioredis sometimes applied an increment twice.

The runs found two faults. An entry node that was cut off stayed ready and kept its connections, so a load balancer would have left clients on it.
And scans that waited to read another node's namespace from the store each reserved 32 MiB, so six scanning cluster clients got `OOM`.
Such scans still run one at a time, so after a node had returned those clients' scans took up to 16 s.

`tierkv check` sends a quarter of its requests to the endpoint, and found a third. When an entry node learned that it had been declared failed, a held write got
`TRYAGAIN` while the read behind it still ran. That read now gets the same error.
