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
another write arrives during every transit, so from the third attempt a close within one round trip of the check is disregarded.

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
