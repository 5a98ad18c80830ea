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
