# An abandoned write can restore a deleted key or replace a later write if its close is hidden

- ID: K2
- State: partly fixed
- Found by: the project's fault runs
- Test: `write_whose_fin_is_lost_does_not_undo_a_later_write` in `crates/tierkv-server/tests/server/hidden_closes.rs`, and on real sockets in `delayed_writes.rs`. Expected to fail: `lone_increment_whose_fin_is_lost_does_not_undo_a_delete` there, and `write_whose_close_is_hidden_does_not_undo_a_delete` in `abandoned_writes.rs`

## Symptom

A client times out, closes, and deletes or writes the key on another connection. Its first write still applied if the later one came within 12 ms, if the FIN was lost, or if a proxy delayed it.

## Cause

Writes within 12 ms counted as concurrent. In the other cases the node receives a whole request and no FIN, exactly as from a client that waits.

## Fix

The 12 ms tolerance is gone: any write that may have followed a close causes a check of the socket.

A closed socket answers any byte with a reset. So an overtaken write that follows idle time now waits until its client has acknowledged some output (A7):

- an earlier reply of its pipeline, such as those of `MULTI`;
- with TLS, the first byte of the next record, which is the same for every reply;
- otherwise the first byte of its own reply, if its pipeline is idempotent. An error must then become a close, after which stock clients resend.

Five rules were built and measured on one node. The faults were a partition of 0.7 s, followed by dropped FINs or by 40% packet loss; each ran twice, with `SET`s on the cluster port.
The pooled load was 32 threads of stock redis-py 7.4, each with a pipeline of `INCR` and `EXPIRE` on one of 10 keys about once a second, in one run of 14 s for each cell.

| For an overtaken write after 200 ms without input | Restored keys, of 24 | Connections that restored keys, of 216 | Healthy pooled load | The same with a store outage of 7 s |
|---|---|---|---|---|
| Wait two round trips for a FIN | 3, 3 | 11, 8 | No error | Sum equal to the 297 calls |
| Refuse it after a sign of loss | 3, 3 | 6, 11 | Not run | Not run |
| Always refuse it | 0, 0 | 0, 0 | **60 of 488 calls fail** | 96 of 312 fail, instead of 53 of 297 |
| Always send the first byte of its reply | 0, 0 | 0, 0 | No error | **283 calls count 289** |
| A7 (kept) | 0, 0 | 0, 0 | No error | Sum equal to the 233 calls |

The same load with other commands had no error and no close without a fault, and a median of 97 to 123 ms against 99 to 116 ms before. With the outage, in 220 to 239 calls:

| Pipeline | Endpoint, before | Cluster port | Endpoint | Endpoint with TLS |
|---|---|---|---|---|
| `INCR`, `EXPIRE`; or `SET`, `INCR` | Exact sum | Exact sum | Exact sum | Exact sum |
| `SET` | No close | 7 closes | 11 closes | No close |
| `HSET` of a new field, `EXPIRE` | No close | 5 closes; **5 counts of 0** | 9 closes; **7 counts of 0** | No close |

No row lost its TTL. The wrong counts are those of [a resent write](clients-resend-writes.md). The data is right, so they are a smaller fault than a restored key.

Without TLS, a lost FIN still hides the close of a pipeline that starts with the overtaken write and is not idempotent. The third and fourth rules would cover it, and are worse.
`FLUSHALL` and a write's continuation also get no proof.

Behind a delaying proxy no fix exists without `ONCE`. "Sent, abandoned, `DEL`, forwarded" and "`DEL`, then sent by a waiting client" give the node the same packets, and the proxy acknowledges a probe.

## Cost

Writes of different connections to one key within 32 ms each cause a check of the socket, and on the endpoint up to two more round trips.
An overtaken write after idle time waits for a round trip, or 40 ms for a delayed acknowledgement. Without TLS it also waits for the earlier replies of its pipeline, which can take a commit.
If it is idempotent and fails, its client sees a close instead of the error; with redis-py's resend, such a call took up to 7.5 s in the outage.
