# An abandoned write can restore a deleted key or replace a later write if its close is hidden

- ID: K2, f-server-1, f-server-2, f-server-3, f-server-4
- State: partly fixed
- Found by: the project's fault runs
- Test: `write_whose_fin_is_lost_does_not_undo_a_delete_with_tls` and `transaction_whose_fin_is_lost_does_not_undo_a_delete` in `crates/tierkv-server/tests/server/delayed_writes.rs`. Behind a proxy: `delete_holds.rs` and `tests/clients/test_haproxy.py`. Expected to fail: `known_bug_lone_write_whose_fin_is_lost_does_not_undo_a_delete_without_tls` and the two `known_bug_*_waits_for_the_acknowledgement_of_*` in `hidden_closes.rs`, and `known_bug_write_whose_close_is_hidden_does_not_undo_a_delete` in `abandoned_writes.rs`

## Symptom

A client times out, closes, and deletes or writes the key on another connection. Its first write still applied if the later one came within 12 ms, if the FIN was lost, or if a proxy delayed it.

## Cause

Writes within 12 ms counted as concurrent. In the other cases the node receives a whole request and no FIN, exactly as from a client that waits.

## Fix

The 12 ms tolerance is gone: any write that may have followed a close causes a check of the socket.

A closed socket answers any byte with a reset. So an overtaken write that follows idle time waits until its client has acknowledged some output, if there is any (A7):
a reply that has been sent, such as those of `MULTI`, or with TLS the first byte of the next record, which is the same for every reply.
At first any write behind another one of its key was exempt, so `DEL`, `HSET` restored a row even with TLS. Now only an `EXPIRE` is.

**Without TLS, a write that follows no reply stays open.** Six rules for it were built, and measured on one node. The faults were a partition of 0.7 s, followed by dropped FINs or by 40% packet loss; each ran twice.
The pooled load was 32 threads of stock redis-py 7.4, each with a pipeline on one of 10 keys about once a second, in one run of 14 s for each cell. Unless stated, it was `INCR` and `EXPIRE`.

| For an overtaken write after 200 ms without input | Restored keys, of 24 | Connections that restored keys, of 216 | Healthy pooled load | The same with a store outage of 7 s |
|---|---|---|---|---|
| Wait two round trips for a FIN (kept) | 3, 3 | 11, 8 | No error | Sum equal to the 297 calls |
| Refuse it after a sign of loss | 3, 3 | 6, 11 | Not run | Not run |
| Always refuse it | 0, 0 | 0, 0 | **60 of 488 calls fail** | 96 of 312 fail, instead of 53 of 297 |
| Send the first byte of its reply, and wait for the acknowledgement | 0, 0 | 0, 0 | No error | **283 calls count 289** |
| The same only in idempotent pipelines; else wait for an earlier reply | 0, 0 | 0, 0 | No error | Exact sums; **7 of 221 `HSET`s return a wrong count** |
| That, only behind a delete | 0, 0 | 1, 1 | Not run | With 10% `DEL`s, **1 of 219 returns a wrong count** |

The first byte fixes the type of the reply, so an error must become a close. An independent model tester showed that the fifth rule is worse than the bug, and the sixth has the same mechanisms:

- Predis takes the lone byte before the close for a reply, so 10 of 10 failed writes returned success. phpredis aborted its process in 9 of 10.
- A library resends the whole pipeline, and no write is idempotent if another client writes in between. Nine store outages restored 55 of 2,248 deleted rows, and seven crashes 7 of 3,869.
- In an outage, the wait for an earlier reply let the rest of the pipeline expire, which left 40 of 40 rows without their TTL.

Those need only a crash or an outage. The bug needs a client timeout below the 3 s after which a silent connection is reset, or packet loss that outlasts the recommended 5 s.
`FLUSHALL` and an `EXPIRE` that continues a write get no proof, even with TLS.

Behind a proxy, a write that follows a delete [waits 250 ms for its close](../abandoned-writes.md#behind-a-load-balancer) (A8).
For a later close no fix exists without `ERASE` or `ONCE`. "Sent, abandoned, `DEL`, forwarded" and "`DEL`, then sent by a waiting client" give the node the same packets, and the proxy acknowledges a probe.

## Cost

Writes of different connections to one key within 32 ms each cause a check of the socket, and on the endpoint up to two more round trips.
With TLS or behind a reply, an overtaken write after idle time waits for a round trip, or 40 ms for a delayed acknowledgement.
