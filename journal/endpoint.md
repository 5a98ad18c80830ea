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
