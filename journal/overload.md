# Overload

## The problem

0.1.0 answered overload with errors that spread. Saturating reads starved writers. A backfill filled the write queue until all writes
timed out. A full SSD or store queue refused single keys, so almost no fetch completed. Paused readers throttled every client.

Each figure is one run on an 8-core virtual machine. Those of 0.1.0 come from the same scripts on a busier machine, so compare counts.

## Writes

Stopping a writer is not possible: input that waits for `write_timeout` expires, and only a reply renews that deadline. So each
connection keeps a small window, and gets replies with every commit. The thread's window is what it has recently committed in a target
delay. A signal based on delay alone would let a fast CPU queue seconds of uploads before the first late commit.

- **A window of 8 MiB and 375 ms was too small.** On seed 5 the loops idled for up to 190 ms, and write p99 was 2.2 s. It is now 16 MiB and 600 ms.
- **Yielding to connections between the slices of a commit starved it.** With 512 busy readers each yield took 55 ms, and 43 of 1,500
  writes/s succeeded. A saturated loop now runs its turns without yielding.
- **The connections' windows together could fill the write queue.** Above three quarters of it, every write now waits, unless the store is down.

| 512 readers saturate one thread, beside 1,500 writes/s on | 1 connection | 64 | 512 |
|---|---|---|---|
| 0.1.0: writes/s, and median latency | 1,473; 0.2 s | 974; 1.1 s | 633; 3.7 s |
| Now, without an error | 1,459; 0.24 s | 1,457; 0.23 s | 1,432; 0.28 s |

### A backfill still slows fetches

Three nodes of one core, 480 namespaces, 200,000 reads/s, and a backfill with 262,144 writes in flight. No write failed.

| Write slice | Backfill, writes/s | Fetch p50 / p99 alone, ms | Beside it |
|---|---|---|---|
| Equal to the other requests' time, with turns of up to 20 ms for commits | 363,000 | 0.6 / 3.9 | 12.6 / 67 |
| **A third of it, with turns of 2 ms** | 438,000 | 0.7 / 5.3 | 8.2 / 27 |

A write slice was meant to exclude the time of commits and compaction, but that time was never recorded, so each lengthened the other.
One commit also released tens of thousands of replies in one iteration. Connections now release them in write slices; forwarded writes do not.

These are alternating runs of 8 s with one binary. Fetch p99 without the backfill was 1.3-6.2 ms, and once 18 ms. No write failed.

| Variant, with cache directories on tmpfs | Fetch p50, ms | Fetch p99, ms | Backfill, thousand writes/s |
|---|---|---|---|
| Before | 3.6 | 18.7 | 545 |
| Task time is recorded | 2.1 | 14.9 | 564 |
| **And replies are released in slices** | 1.5, 1.3, 1.3 | 20.8, 8.6, 9.2 | 488, 538, 520 |
| Slices grow only in iterations over 1.5 ms | 1.2, 1.2 | 9.5, 7.8 | 439, 484 |
| A minimum slice of 50 µs instead of 100 | 1.2, 1.1 | 8.8, 8.5 | 483, 514 |
| Both of the last two | 1.0 | 7.4 | 529 |
| Turns accept new requests every 250 µs | 1.4 | 10.3 | 474 |
| No huge pages while clients read | 1.2 | 10.2 | 535 |

The last five rows each modify the bold one, and are within its noise. With cache directories on the disk, one run of each of the first three rows had
p50 of 6.4, 2.0 and 1.4 ms, p99 of 43, 14 and 105 ms, and 486,000, 519,000 and 483,000 writes/s. The 105 ms are unexplained. Without
readers, their rates were 554 and 566, 616 and 609, and 567 and 622 thousand writes/s.

The target of 1.2 times is still missed, and so is twice. The first second had the highest p99 in every tmpfs run with sliced replies (15-50 ms).
Single page faults of 7-15 ms remain, and a stream's leader runs slices of 1-5 ms about six times a second.

## Reads

| Store limited to 1,000 GET/s; offered cold rows/s | Complete fetches of 100, 0.1.0 | Now |
|---|---|---|
| 800 | 64 of 64 | 64 |
| 2,000 | 57 of 160 | 122 |
| 4,000 | 11 of 320 | 74 |
| 8,000 | 14 of 640 | 118 |

The limit allows 80 fetches without merged GETs. A decision for each pipeline would not be enough: three nodes that each admit a fifth
complete under 1% of the fetches. So nodes refuse until a boundary on the wall clock. That part is tested only in a model of three queues.

**The same mechanism failed for the SSD.** Refusing a lookup cost nearly as much CPU time as serving it. Clients that retry at once
lowered the measured disk rate, which lowered the limit. Fetches now wait in front of the lookup, where they cost nothing.

| Complete fetches of 200 SSD rows in 6 s, with this many in flight | 20 | 100 | 1,000 |
|---|---|---|---|
| 0.1.0 | 2,240 | 1,627 | 909 |
| Refusing until a boundary | 2,150 | 351 | 2 |
| **Waiting in order** | 1,777 | 2,468 | 2,588 |

Reads beyond the CPU's capacity are not refused, for the same reason. They wait in the socket.

## Paused readers

Beside 140 readers that each request 20 MB and stop, other clients wrote 29,400 rows/s against 36,100 without them (0.1.0: 2,335
against 38,950), and the buffers held 236 MB of 1 GiB.

## Later measurements

A backfill is now [limited](backfill-isolation.md). The other cases, one run each:

| Case | Result |
|---|---|
| 262,144 and 524,288 writes in flight to a node of 1 GiB | No error. Before, scarce client buffers allowed a connection 32 writes for each commit, and its input expired |
| A write that starts just before its deadline | It gets a third of `write_timeout` to commit, instead of `INDETERMINATE` |
| Writes to rows of 1-16 MB at a limit of 512 MiB | Most are refused with `OOM` or `UNAVAILABLE`, not slowed. None was `INDETERMINATE`, except on a saturated host with a slow disk |
| 512 saturating readers beside 1,500 writes/s | 1,423-1,433 writes/s without an error; the slowest took 0.66 s |
| Paused readers | 22,000 writes/s against 24,700-28,800 without them |
| Complete fetches at one and five times the capacity | 80 and 102 from the store, 2,538 and 2,660 from the SSD. At 50 times, 1,841 from the SSD |
| Large uploads of one node hang, and small ones succeed | It hands over, `/readyz` answers 503, and none of 150,000 writes fails |

## Limits of a connection

| For one connection | Beyond it |
|---|---|
| 32,768 unanswered commands or 64 MiB of them; 512 loading keys or forwarded reads; 256 MiB of input | The node stops reading |
| 8 MiB of unread or expected replies, or an eighth of `client_buffer_limit` | The node stops running commands. On the endpoint, a write with a small reply among the next 500 still runs, unless earlier reads of its slot exceed a quarter of the client buffers |
| 30 s without progress in a request or in reading replies | The connection closes. Idle ones stay open |
| 64 MiB of queued commands, or of watched keys | The transaction fails |

If a client that has written fills its buffers and reads nothing for 1 s, every further command gets `OOM`. The connection closes once the client has all replies, so that its library resends nothing.

An idle connection frees its buffers after 1 s. The limits tighten as `client_buffer_limit` fills. On the endpoint, over 64 KiB of watched keys get `OOM` once the owner has used half of it. Above three quarters of it, a connection with more than its share is slowed, and closed after 1 s without progress. At the limit, large requests and replies get `OOM`; a read of cached rows first waits for up to `read_timeout`.

- After an outage, a node answers `OOM` to writes that would wait behind its backlog. Committing that backlog uploads up to twice its size, so 1 GB within a minute needs 35 MB/s.
- A full queue takes or refuses a write together with the `EXPIRE` directly behind it. It takes a later one until it exceeds its limit by an eighth plus 16 MiB. A crash can still separate them; only `MULTI`, `SET EX` and `HSETEX` are atomic.
