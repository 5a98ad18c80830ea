# Abandoned writes, and admission by batch

## The problem

A client times out, closes its connection, repeats a write on another one and deletes the key. In 0.1.0 the first attempt
could run afterwards. The history checker allows an unanswered write to apply at any time, so no random test objected.
Directed scripts found three causes: TCP retransmission after a partition, flow control, and a busy or paused thread.
Separately, a full write queue took Feast's `HSET` and refused its `EXPIRE`.

Each cell is one run on four shared cores. 0.1.0 is the release binary and the new code an unoptimized build, so only the
counts compare.

| Case: deleted keys that exist | 0.1.0 | Now | Rule |
|---|---|---|---|
| 3,000 `HSET`s abandoned after 200 ms, no fault | 117 of 800 | 0 | A3 |
| The same during a 1.5 s write stall | 73 of 300 | 0 | A3 |
| The same in a 140 ms pause | 157 of 500 | 0 | A3 |
| One `SET` in a 90 ms pause | 38 of 50 | 0 | A3 |
| 2,000 cold `HSET`s behind a slow namespace | 222 of 1,320 | 0 | A3 |
| 50,000 `SET`s behind a slow store | 27 of 1,000 | 0 | A3 |
| redis-py with a 5 s timeout on a saturated thread | 16 of 1,074 | 0 of 772 | A3 |
| redis-py across a 16 s partition | 1 of 1 | 0 | A2 |
| Feast rows without a TTL after three outages | 1 of 120,000 | 0 | Admission |

Each rule's own effect is shown by a planted bug in the simulation and a defect in the model, not by these runs.
CPU cost was not measured.

## Which writes to drop

The first three options were argued, not built.

| Option | Why not |
|---|---|
| Only a deadline | Client timeouts below 3 s stay unsafe, which is six rows of the table |
| Drop every waiting write of a closed connection | Loses the deletes of a client that closes without reading, and breaks half-closing clients |
| Check for a close before every write | A system call per command, and the thread can still be descheduled after the check |
| **Check only when another connection has overtaken the write** | Chosen |

A fixed table holds each key's latest arrival times. A write that finds a later one there reads its socket to the end
and asks the kernel for its state. The lookup and the submission share a lock for the slot; the model fails without it.
An evicted entry, or a namespace that has just moved here, counts as a possible later delete.

Arrival times are inexact by up to 32 ms, and doubt favors the delete. A closed connection's store is dropped if a delete
*may* have followed it. Its delete is dropped only if a store *certainly* did. If that store was a partial `HSET`, the
row's other fields survive; applying the delete late would instead destroy an acknowledged write.

## Arrival times

Kernel receive timestamps would need `recvmsg` in both backends and a side channel around TLS, and follow the wall clock.
Instead each thread runs a 25 ms timer, and while it is late, input counts from its previous tick. `TCP_INFO` narrows
that for writes that waited. Its `tcpi_last_data_sent` also gives the age of a connection in the accept queue, so A2
needs no new listening socket. The price: after a pause of 3 s, even a write that has only just arrived is refused.

Counting all held-back bytes from the start of the backlog would fail every pipeline that takes over 3 s. A closed client
answers a reply with a reset, so a reply that causes none proves that the client was still there. Bytes behind the first
32 KiB count from the latest such reply. Two concurrent pipelines of 400,000 `SET`s on the same keys took 15 s without an error.

## What failed

- **The time of the last data as a bound on the close.** 4 of 500 keys still returned in the pause case. Reading reopens
  the window, so held-back data looks recent while only 4 KiB of the burst has been read. That time now counts only after
  the burst has been read, and a check waits 20 ms for a FIN behind a full window. The two changes were measured together.
- **Treating all stores alike.** Of 500 connections that each sent `INCR` and closed, 376 counted on a loaded machine.
  Increments commute, and no longer supersede one another.
- **Requiring that no ACK followed the last retransmission (A4).** In a one-way partition the connection stayed open for
  the test's 120 s. Suspected cause: the client's own retransmissions carry ACKs, with the same backoff.

`TCP_USER_TIMEOUT` was not used for A4, because Linux also applies it to a closed receive window, and redis-py reads
nothing until it has sent its whole pipeline. Keepalive covers idle connections, at one probe a second each, and a scan
of `TCP_INFO` every 400 ms covers unacknowledged replies.

## Admission

A batch is refused when the queue is within a sixteenth of its limit, or 8 MiB, so an admitted batch normally fits. That
alone does not help a pipeline that is split over reads. So up to three consecutive writes to a key share the decision
of the first, and an expiry command is admitted whenever the same connection wrote its key last. Those may use up to twice the
limit, since each can queue a second copy of its row. A write that waits for a load is decided before the load.

## Costs

- After a failover, each pooled connection to the successor gets one `TRYAGAIN` and closes, however much later it writes.
  Closing them all at the activation would also interrupt readers. [Later](delayed-writes.md#errors-after-a-failover) this was limited to 6 s.
- Where reads starve a thread's writers, writes that took 28 s now fail after 3 s. In the saturated case above most of
  the background writes failed. The write scheduler, which serves one connection per turn, is the cause.

## Behind a load balancer

Through a default haproxy, a 5 s partition restored 85 to 90 of 90 deleted keys in 0.2.0. haproxy answers the probes of A4 and A7, and the client's FIN follows its
retransmitted request by about 45 ms, long after A5's two round trips. A connect retry restored 4 of 4.

A model reviewer's prototype compared durations of a hold. Each cell is one run, or the worst of three for 250 ms:

| Prototype | No hold | 100 ms | **250 ms** | 500 ms | 1,000 ms |
|---|---|---|---|---|---|
| Partition: connections that restored a key, of 360 | 113 | 23 | **0** | 0 | 0 |
| The same, followed by 40% packet loss | 140 | 61 | **72** | 50 | 41 |
| Pooled `DEL` and `HSET` of 10 rows: p99, ms | 196 | 279 | **441** | 683 | 1,177 |

These prototypes failed:

- A hold in place of A5's waits and A7 restored 120 of 216 keys on direct connections with packet loss, against about 11.
- Holding for up to 2 s while input is partial lowered the second row to 26, but failed 677 of 7,200 healthy buffered writes.
- Dating a write by the reply to its own `MULTI` restored 68 of 72 rows.
- In haproxy alone, `option abortonclose` left 90 of 90, and keepalives 9 to 16. Only `tcp-ut 3s` gave 0.

With A8, the two original faults restored 0 of 90 and 0 of 12 keys. The first two rows gave 0 and 68, and the second 0 with the settings of `deploy/haproxy`.
Those settings were expected to cut redis-py's long pipelines, as `TCP_USER_TIMEOUT` would above. In front of Valkey, a client that kept sending for 12 s without reading was not cut; one that paused for 8 s was.

The rule differs from the prototype in three ways. `FLUSHALL` counts as a delete. Evicted deletes count from the connection's start, because an earlier check for a close advanced the prototype's bound.
And a random seed restored the last rows of a 700-row pipeline, which the node had read only after its first replies; those no longer date input that waited in the socket.

A delete is held too, although it restores nothing. Otherwise `DEL` and `HSET` would leave the row absent for the whole hold.

### Cost

Closed-loop redis-py clients wrote through haproxy to the endpoint of three one-thread nodes, with the stand-in's `s3` latency. Pooled connections idled for 1 s on average.
Each cell is one run of 10 to 20 s without an error. The 0.2.0 release and a test build ran side by side on three cores of a busy machine.

| Write p50 / p99, ms | 0.2.0 | With A8 |
|---|---|---|
| Lock hand-off to a polling client | 99 / 178 | 104 / 190 |
| Lock hand-off to an idle client | 108 / 205 | **353 / 448** |
| The same on a new redis-py connection | 102 / 194 | 106 / 194 |
| The same on a new connection without a handshake | 101 / 178 | **346 / 433** |
| Pooled `DEL` and `HSET`, 100,000 rows | 85 / 195 | 88 / 193 |
| The same, 10 rows | 87 / 189 | **269 / 425** |
| Pooled `INCR` and `EXPIRE`, 10 keys | 116 / 235 | 111 / 227 |
| Pooled Zipf keys, 1% deletes | 106 / 201 | 105 / 206 |
| The same, 10% deletes | 102 / 196 | 107 / **391** |
| The same, never idle | 107 / 197 | 105 / 201 |
| A stream that starts after its keys' deletes | 123 / 210 | 128 / **540** |

One error is new. Clients that connected, sent `SET` and closed their sending half 1 s after the key's delete were refused, 30 of 30; after a `PING`, none was.

## Cases that remain

A node **cannot recognize** an abandoned write in these cases:

- Without TLS, the FIN is lost, the write is no transaction, and neither a missing segment nor a partial request follows it. Without a sign of packet loss, a partial request counts for 1 s.
- The FIN is lost, and the command is `FLUSHALL`, or an `EXPIRE` whose connection has just written the row.
- The FIN is lost, the write follows no idle time, and it starts within 64 ms of the client's last input or acknowledgement.
- The FIN is lost, and an earlier check has already sent the one byte of the next TLS record.

Behind a proxy without the shipped settings, A8 does not cover a later overwrite or `EXPIRE`, nor heavy packet loss, which delays the close further. A `write_timeout` below 500 ms shortens the 250 ms to half of it.
The 500 ms count from the node's last reply, so a client with several unanswered writes needs `write_timeout` more. The later part of a pipeline is not covered
if it arrives over 250 ms after an answered part, or after the reply to a handshake that the client did not await.
If the write precedes its connection's first reply, the delete must also be under 60 s old, and among the current owner's last 100,000 or so writes; a smaller `write_queue_limit` lowers that number.
A client library that resends a write is not covered on any path.
