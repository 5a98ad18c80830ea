# An abandoned write can restore a deleted key or replace a later write if its close is hidden

- ID: K2
- State: partly fixed
- Found by: the project's fault runs
- Test: `abandoned_write_does_not_replace_one_that_arrived_a_millisecond_later` (fixed) and `write_whose_close_is_hidden_does_not_undo_a_delete` (expected to fail) in `crates/tierkv-server/tests/server/abandoned_writes.rs`

## Symptom

A client times out, closes, and deletes or writes the key on another connection. Its first write still applies if the later one came within 12 ms, if the FIN is lost, or if a proxy delays it.

## Cause

Writes within 12 ms counted as concurrent. In the other cases the node receives a whole request and no FIN, exactly as from a client that waits.

## Fix

The 12 ms tolerance is gone: any write that may have followed a close causes a check of the socket.

For a lost FIN, three changes were built on the cluster port, and measured on one node. The faults were a partition of 0.7 s, followed by dropped FINs or by 40% packet loss; each ran twice.
The pooled load was 32 threads of stock redis-py 7.4, each with a pipeline of `INCR` and `EXPIRE` on one of 10 keys about once a second, in one run of 14 s for each cell.

| For an overtaken write after 200 ms without input | Restored keys, of 24 | Connections that restored keys, of 216 | Healthy pooled load | The same with a store outage of 7 s |
|---|---|---|---|---|
| Wait two round trips for a FIN (kept) | 3, 3 | 11, 8 | No error | Sum equal to the 297 calls |
| Refuse it after a sign of loss | 3, 3 | 6, 11 | Not run | Not run |
| Always refuse it | 0, 0 | 0, 0 | **60 of 488 calls fail** | 96 of 312 fail, instead of 53 of 297 |
| Send the first byte of its reply, and wait for the acknowledgement | 0, 0 | 0, 0 | No error | **283 calls count 289** |

The first byte fixes the type of the reply, so `INDETERMINATE` becomes a close, and the client repeats the write. That gives wrong answers in an ordinary outage, with the recommended settings.
The bug needs a client timeout below the 3 s after which a silent connection is reset, or packet loss that outlasts the recommended 5 s. So neither was kept.
A probe only for idempotent writes was not built: on the endpoint, other commands of the pipeline have run by then, and would be repeated.

Behind a delaying proxy no fix exists without `ONCE`. "Sent, abandoned, `DEL`, forwarded" and "`DEL`, then sent by a waiting client" give the node the same packets, and the proxy acknowledges a probe.

## Cost

Writes of different connections to one key within 32 ms each cause a check of the socket, and on the endpoint up to two more round trips.
