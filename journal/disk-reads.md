# SSD reads: io_uring on the worker thread

## Problem

fio needs 4 to 7 µs of CPU time for a direct 4 KiB read on this machine, and we aim at 70% of its rate through the socket.
All figures are from a shared virtual machine; `performance/cache.md` in the manual of 0.1.0 has the commands.

## io_uring against pread

| Method, 128 reads in flight | Lookups/s | CPU per lookup |
|---|---|---|
| `pread` on Tokio's blocking pool | 31,000 to 37,000 | 111 to 145 µs |
| io_uring, default completion | 85,000 to 90,000 | 7.2 to 8.2 µs |
| io_uring, `COOP_TASKRUN` | 98,000 to 122,000 | 6.1 to 6.5 µs |
| io_uring, `DEFER_TASKRUN` | 109,000 to 116,000 | 6.2 to 6.7 µs |

The io_uring rows are three alternating runs. With 16 reads in flight the three are equal. We did not try `pread` on the worker
itself, which would stall all its connections for each read. The pool remains as the last fallback.

Each worker has a ring, owned by a task on the worker's runtime. That task runs after the connections that queued reads, so one
system call submits a whole batch, and it owns the buffers, so a cancelled lookup is safe.

## Linux AIO

Containers deny io_uring and allow native AIO, so the same driver task now runs on either. Completions arrive through an eventfd that is never
read, because each write is a new edge for epoll. `RWF_NOWAIT` sends a read that would block to the pool. At 20,000 uniform reads/s, a whole node took
24.0 µs per read with io_uring and 23.5 µs with AIO, in one run each.

## Stalls with many small files

On one virtual disk, three nodes reached a capacity of 103,000 operations/s with 36 namespaces, and none with 480: stalls of 10 to 40 ms broke the p99 at any rate,
without a store read. With `fsync` disabled by a preloaded library, 480 namespaces reached 51,000/s. These are single runs on a noisy host. The suspected cause
is that each sync commits the journal, with all file creations and deletions since the last one. Deletions now share one sync in 10 s, which those runs
include. A [later experiment](direct-ssd-reads.md#the-stalls-are-not-syncs) did not confirm this cause.

## Deferred completion stalled twice

We started with `DEFER_TASKRUN` and an eventfd, expecting it to be fastest. All tests passed, and the benchmark reported misses.

1. The driver repeated `io_uring_enter` while the task-work flag was set. About once in 500,000 reads the flag stayed set with
   nothing in flight, so the driver spun and took no more reads.
2. With that fixed, a rarer stall remained: the flag was set, the device was idle, 127 reads were outstanding, and the eventfd
   was silent. Our reading is that the kernel signals only the first item of deferred work, and that one call can miss the rest.

A timer on the flag fixed both, but cooperative completion is as fast and needs only the ring's own descriptor. It then ran 10
million reads without a timeout. A miss hides this kind of fault, so the benchmark prints its misses and errors.

## The rest of the path

Through the socket, half of the time is in the kernel. The other half is spread thinly: cache misses in filters, the page index
and the memtable, and allocations. Reusing page buffers, interpolating in the page index, prefetching the row cache's next victim
and halving the lookup's future together raised the kernel's share from 45.5% to 47.5%. One run had suggested four times that gain;
alternating runs did not confirm it, and the separate gains are below the noise.

## Overload

At first a lookup that took 500 ms counted as a miss. Under overload every queued lookup timed out and went to the object store,
at ten times the CPU time, and the node did not recover. A timeout now means a failed disk only if the queue is short or does not
move. A queue that holds over 200 ms of work, by its length and completion rate, refuses new lookups until it has halved, so that
whole fetches fail instead of one key of each. The first 100 ms of a queue are exempt, so that a large MGET is served. Cache
maintenance pauses 4 ms before each operation while lookups queue.

| Offered load | Before | After |
|---|---|---|
| 3 nodes, 400,000 reads/s and 60,000 writes/s, 1 KiB rows, 32 MiB of RAM cache | 27,000 reads/s, falling to 0 | 334,000 reads/s, RAM hits included |
| 1 worker, 200,000 uniform SSD reads/s | 15,000 reads/s | 33,000 and 51,000 reads/s in two runs |

A closed loop just before the last run reached 54,000 reads/s. A refusal still costs the parsing, the memtable and the filters,
about a third of a read, so goodput falls below capacity when the CPU is the limit, not the disk. Most fetches still fail at
these loads. On a simulated disk at twice its rate, at least 96% of its capacity goes to complete fetches.
