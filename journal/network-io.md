# Network I/O and the path of a cached read

## The problem

The targets for reads from RAM are 2x Valkey per core at pipeline 16, 1.5x unpipelined, and 6.5x on 8 cores. The first
working server (`baseline`) matched Valkey on pipelined GET and was slower unpipelined.

All figures here come from a shared 32-core AMD EPYC virtual machine with a load average of 40 to 120, so
single runs vary by up to 50%, and a difference under 10% is not established. They are medians of 5 to 9 alternating
runs of 1 s, of the server's CPU time per read: 200,000 rows of 256 bytes, Zipf 0.99, 64 closed-loop connections on
loopback, two generator threads, every answer checked. `experiments/network-io/compare.py` runs them. Commit a5aba86
has the variants behind the variable `NETWORK_EXPERIMENT`. Compare figures only within one table.

## The roofline

`experiments/network-io` also holds a server that only receives and sends a constant reply over epoll. Under
`valkey-benchmark`, in ns per GET (median of five):

| Pipeline | Empty server | Valkey 9.1 | Best possible ratio on epoll |
|---|---|---|---|
| 1 | 8,160 | 11,780 | 1.44 |
| 16 | 612 | 1,585 | 2.6 |

So the unpipelined target is above the roofline on this machine. For 2x at pipeline 16, everything in user space has
about 180 ns per read. In `perf`, the kernel had 89% of an unpipelined read, and 63% at pipeline 16. Its largest item,
13 to 26% of all time, is waking the client: on loopback the sender runs the receiver's TCP input and sends the
interprocessor interrupt. A real network card would not charge those to the server.

## Changes, each by itself

**Prefetching.** The profile showed user time waiting for the row's cache lines. At pipeline 200, where the kernel is a
small part:

| Variant | ns per GET |
|---|---|
| No prefetch | 556 |
| The hash bucket, during parsing (`baseline`) | 484 |
| Then the rows, for the whole window of 32 requests | 229 |
| Also forced inlining of the dispatch | 238 |
| Also the slot's CRC in whole blocks | 240 |

Prefetching only the bucket was the wrong guess: the bucket is one cache line, and the row five. At pipeline 16 the
second stage took a GET from 958 to 748 ns. Forced inlining was meant to remove a store-forwarding stall that held 3% of
the samples; it gained nothing and was dropped. The CRC change is invisible in this table, but took that function from
3.8% to 1.0% of the profile, and stayed.

**epoll against io_uring, and thread per core against Tokio's shared runtime**, on one thread, in ns per GET:

| Variant | Pipeline 16 | Pipeline 1 | Pipeline 16, 2 connections |
|---|---|---|---|
| Valkey | 1,044 | 8,757 | 2,008 |
| epoll, each reply sent at once | 772 | 8,916 | 1,895 |
| epoll, replies sent after all ready connections were read | 668 | 9,354 | 1,730 |
| io_uring: multishot receive, one system call per turn | 592 | 7,888 | 2,036 |
| Shared runtime, epoll | 689 | 8,574 | |

An earlier series gave 748, 716 and 709 ns for the three middle rows at pipeline 16, and 10,949, 10,693 and 9,582
unpipelined. System call entry is a small part of the kernel's time, so io_uring gains only 5 to 20%, probably much of
it because sends in a burst wake the client less often. With few connections it gains nothing. It is the default.
epoll with burst sends is the fallback, which matters because container runtimes often block io_uring.

The first ring used `DEFER_TASKRUN`, the mode usually recommended for servers. Its CPU time was normal, and all tests
passed, but the fetch p99 was 22 to 30 ms against 2 to 4 ms, and throughput fell by 40%. The likely cause is that
deferred completions do not reliably wake a thread that waits for the ring in epoll, as Tokio does; the disk ring showed
the same. `COOP_TASKRUN` removed the stalls.

The ring had a second flaw, found by reading: after flow control had cancelled a receive, a read returned "pending"
although the socket held more. A connection takes that to mean that its pipeline has ended. The stream now reads
directly until the socket is empty, and only then arms the receive.

With six threads and 384 connections:

| Variant | Pipeline 16 | One key takes 10% | Pipeline 1 |
|---|---|---|---|
| Thread per core, epoll | 965 ns, 2.03 M/s | 1,146 ns, 1.75 M/s | 14,728 ns, 107 k/s |
| Shared runtime, epoll | 1,168 ns, 1.29 M/s | 1,147 ns, 1.34 M/s | 18,615 ns, 81 k/s |

Thread per core stays. It also lets each thread own its ring, confirmation socket and counters. Its weakness is that
one very busy connection cannot borrow another thread; connections go to the thread that has the fewest.

**Fuller confirmation rounds.** A round costs its two witnesses roughly 100 µs of CPU time, most of it in the kernel
to wake up and reply. It used to start as soon as one read waited. Now a busy worker first takes the requests that are
already in its sockets, for up to 250 µs; an idle one polls once. CPU time per GET over all four nodes:

| Variant | Pipeline 16, epoll | io_uring | Pipeline 1, epoll | io_uring |
|---|---|---|---|---|
| At once | 1,922 | 1,686 | 22,931 | 19,848 |
| Up to 100 µs | | 1,565 | | 18,854 |
| Up to 250 µs | 1,526 | 1,484 | 19,141 | 19,020 |

The fetch p99 did not rise, but at 4 to 6 ms it was mostly the machine's other load. A round then covers about 40 of
the 64 connections, so little more is to be had from batching.

## Result

Reads per CPU second, relative to Valkey in the same run. The one-node rows used 7 runs, the others 5.

| Work | `baseline` | After | Kvrocks | Target |
|---|---|---|---|---|
| GET, pipeline 16 | 1.04 | 1.67 | 0.22 | 2, and 10x Kvrocks: both missed (7.6x) |
| HMGET 8 of 16, pipeline 16 | 1.81 | 2.95 | 0.11 | Both met (25x) |
| GET, unpipelined | 0.81 | 1.19 | 0.50 | 1.5: missed |
| HMGET, unpipelined | 0.96 | 1.17 | 0.33 | 1.5: missed |
| GET, pipeline 16, counting three witnesses | 0.89 | 0.94 | | Missed |
| HMGET, pipeline 16, counting three witnesses | 1.49 | 2.08 | | Met |
| GET, unpipelined, counting three witnesses | 0.55 | 0.65 | | Missed |

Scaling was not established. With six threads, each waited for a CPU two to four times as long as it ran, so throughput
measured the other load. CPU time per read did not grow from one thread to six (1,003 and 888 ns; with a hot key 1,424
and 1,216 ns), but threads that seldom run at the same time are weak evidence against contention.

What remains at pipeline 16 is about 70% kernel and 30% user space, of which the largest part is stalls in the
prefetches. Prefetching across connections might hide those, for a gain of at most 8%.

## Scaling: the generator, not the server

On an idle machine with 32 Zen 3 cores, eight cores gave 4.9x one. The profile at eight cores showed no contended line in user space, but 21% of the time
in waking clients. `benchmarks/compare/scaling_control.py` (commit 242c769) compares the server with eight processes that share nothing. GET at pipeline 16, in
thousands of reads/s, three alternating runs:

| Server | Generator threads for each server | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| One core | 3 | 1,268 | 1,280 | 1,197 |
| One core | 16 | 957 | 1,031 | 926 |
| Eight threads | 8 | 7,338 | 7,555 | 8,198 |
| Eight threads | 16 | 6,025 | 5,901 | 6,441 |
| Eight processes | 2 | 6,798 | 8,623 | 8,236 |
| Eight processes | 16 | 5,821 | 6,266 | 6,450 |

Under the same generator, eight threads are as fast as eight processes. The suite had driven one core with 3 generator threads and eight cores
with 16, and a worker whose clients are spread over more threads wakes more of them. With 16 on both sides the ratio is 5.7x to 7.0x. The suite now
uses the faster generator on each side, 3 and 8, which gives 5.8x to 6.8x. The machine itself does not scale linearly: a pure CPU loop ran 8 to 18%
slower on each of eight virtual CPUs than on one.

## Changes that gained nothing

Three alternating runs on that machine. Rates varied by 30%, so the profile's shares are the better evidence.

- Prefetching each row four requests after its bucket, so that parsing overlaps the loads, together with inlining `peek_request`: user space had
  25.8 to 27.7% of a pipelined GET, against 25.5 to 27.8%. The stalls only moved.
- For SSD reads, prefetching the row cache's bucket when the I/O completes, and skipping the second memtable lookup if nothing was committed:
  76 to 102 thousand reads per CPU second, against 85 to 105.

In an SSD lookup on Zen 5 the kernel has 54% of the time. No function of ours exceeds 3.6%: the checksum, the allocator, the page index, resuming
the lookup's future and the row cache's insert have about 3% each. Reaching 70% of fio would need about two thirds of the user time removed.
Registered buffers, which were not tried, would save at most the 4% that pins the pages.

## The write lock on the way to the SSD

A read that needs the tree took the namespace's write lock, to see whether a queued write keeps an expired record alive. The obvious fix, to load
first and repeat the read if the record is expired, is wrong: the repeat could see a later write of the same pipeline. Instead the read skips the lock
if the summaries of the runs show no expiry time in the past for its position. A part of a run that holds expired rows still takes it. The gain was not
measured by itself.
