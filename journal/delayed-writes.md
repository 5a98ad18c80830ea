# Writes that TCP delivers after their client has closed

## Problem

A generator offered 400,000 reads/s and 60,000 writes/s of 1 KiB rows to three nodes on another virtual machine, which overloaded the link.
Its requests timed out, and it exited. A second run, started at once, read the first run's values over its own acknowledged writes.

    tierkv bench --keys 500000 --value-size 1024 --threads 4 --phases run --write-batch-interval 5ms \
        --read-rate 400000 --write-rate 60000 --duration 15s    # then the same with 100000 and 15000

`ss -ti` on both machines, twice a second, showed the cause. After the exit, 98 closed sockets were in `FIN-WAIT-1` with unsent requests, often 300 KB.
Their round-trip estimates were seconds, so they waited long to retransmit. Meanwhile they answered every keepalive probe, and A4 saw
healthy idle connections. One delivered 60 KB 7 s after the exit. A3 dated those writes by their arrival, so nothing seemed to have overtaken them.
The receive queues of the sampled server sockets were empty, which rules out a pause in reading.

The server tests reduce this to one connection, with a socket filter that drops data segments. Without A5 a late `SET` undoes a `DEL`, and a late `DEL`
a `SET`, in all eight combinations of port, I/O backend and TLS.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Send a probe byte, which a closed socket answers with a reset | It would be proof. But RESP has no byte that clients ignore, and urgent data becomes ordinary data behind some firewalls |
| Run `write_timeout` from the first byte of a partial request | Jedis flushes full buffers, so a slow healthy pipeline would fail |
| Reset a connection that has a missing segment for 3 s | One sampled socket had none: all its data was lost |
| Refuse each overtaken write after any loss | One reordered packet would fail writes to hot keys |
| **Date input by the last acknowledged reply, and let an overtaken write wait for the FIN** | Only writes with a possible conflict wait, for two round trips and 1 ms |

The price: a store whose client closes an idle connection without reading is dropped, if the key may have been written during the idle time.
A delete is dropped only after a sign of loss, so a late one that leaves no such sign still applies.

## Results

| Server, generator, port | Second runs | Reported answers in each | Their kind |
|---|---|---|---|
| Before, cluster port | 1 | 564 | 14 of the 20 examples replaced an acknowledged write |
| A5, old generator, cluster port | 4 | 11, 46, 7, 70 | Of 58 examples, 57 late increments and one write to a row that was only read |
| The same without increments | 6 | 1, 9, 4, 1, 0, 3 | All 18 are writes to rows that the run had only read |
| The same on the endpoint | 3 | 0 | |
| A5, new generator, cluster port | 2 | 0 | |

A late increment, or a late write to a key that nobody else wrote, undoes nothing, so the oracle was wrong about those. It assumes that earlier writes
have settled, and the generator now waits for its machine's closed sockets to make that true. The oracle itself excuses no answer.
`SO_LINGER` of zero in the generator would have hidden this fault, so it is not set.

Healthy traffic on one 8-core machine, three nodes of one core, alternating runs, no errors. Cells are before, then after.

| | Cluster port, 3 runs each | Endpoint, 3 runs each |
|---|---|---|
| Write p50 at 100/s, ms | 97-102, 101-102 | 97-105, 100-101 |
| Write p50 at 20,000/s beside 100,000 reads/s, ms | 109-110, 106-108 | 141-150, 155-540 |
| Server CPU in that run, s | 7.0-7.4, 6.9-7.5 | 8.0-8.2, 7.7-8.2 |
| Two pipelines of 200,000 `SET`s on the same keys, s | 1.5-1.9, 1.7-1.8 | 3.1-3.4, 3.1-3.3 |
| 200 clients on one key, p99, ms | 188-236, 194-207 | 181-191, 185-206 |

The 540 ms probably came from a saturated entry node. Three more pairs there gave 145-367 before and 140-244 after, and three on a faster machine
130-135 and 131-135.

## What failed

- The earlier rule took 20 ms without a reset as proof that a reply had been accepted. With round trips of 2 s it proves nothing. The kernel's count of acknowledged bytes replaces it in the check for a close.
- The first test of a hidden FIN failed with TLS. Probably the `SET` was retransmitted alone, and the next segment was the one with the FIN, which the filter dropped.
  No server can tell that from a waiting client. The test now has a longer pipeline, and the manual states the limit.

## A contended key on the endpoint

The entry node checks its client's socket, but on a hot key another write arrives during every transit. So a close within 50 ms was ignored.
Now the second refusal reserves the slot, and later writes wait for the third attempt. In the simulation, a tolerance lets a `SET` undo a `DEL`,
and with neither a tolerance nor a reservation the write fails. Reserving only the key would cost a pipeline over two hot keys a commit for each command.

## Errors after a failover

A1 refused one write on every older connection, however much later. A client that acknowledges a reply after the activation is as good as a new one, so that
now lifts A1; the model finds a violation if a keepalive answer does too. An idle connection offers no such proof. For it A1 ends after 6 s, when the fault
has either reset it or stopped delaying it. From then on it has the protection of A5, as in a cluster without a failover.

Of 60 pooled connections that wrote once each in the 30 s after a takeover, 60 got `TRYAGAIN` before. Now 6 of the 30 idle ones do, and none of the 30 that read first.
The early close for redis-py became unnecessary.

| ioredis pipelines of `SET`, `DEL` while nodes are killed | Reordered |
|---|---|
| Valkey with replicas | 21 of 76,524 |
| Before | 4 of 76,314 |
| After | 1 of 76,240 |

The two traced cases followed A1's `MOVED` to the node itself: ioredis replaces that connection, and resends its other commands to random nodes.

## Deletes from a client that closes without reading

A connection whose commands waited read only 16 KiB ahead. Its first reply made the closed client reset the connection, and discard its unsent requests.
The surviving keys were always the end of the pipeline. A connection now reads 4 MiB ahead while a delete waits.
Of 48 pipelines of 4,000 or 20,000 `DEL`s of cold rows, 12 left keys before, and none does now. With Valkey 46 of 48 did.
