# The connection path for 160 namespaces a node

## The problem

With 480 namespaces, nearly every command of a fetch has its own. 0.1.0 paid per namespace and batch for a route lock, a clock
read, two confirmation locks, a datagram entry (32 to a datagram), and for writes a future and a timer. So those became costs per
command. A prototype with one loop per core had lost half its capacity to 0.85 µs more per command.

Figures are from `tierkv bench compare` on an idle 8-core AMD EPYC virtual machine, with three nodes of one core, and builds without
LTO. CPU time per operation includes the kernel, and falls as the rate rises. Differences under 5% are noise.

## Rounds of constant size

| Option | Verdict |
|---|---|
| List the namespaces that were read | Up to five datagrams for each witness, and no round before parsing |
| Register a set of namespaces with each witness | State for each owner thread on the witness, with its own expiry |
| Send a bitmap and a digest of the epochs | Linear on the witness, and one unreadable head blocks all namespaces |
| **The witness counts revoked confirmations** | Chosen: one counter and one flag per namespace |

Only the last was built. The former path remains for what a count cannot prove, so 0.1.0 witnesses need no special case. Witnesses
now learn manifest numbers once a second instead of with each read. A command that was blocked takes a new ticket: a `GET` behind a
`FLUSHALL` must not use a round from before it.

### The model

`tests/model/src/coverage/` was written afterwards, from the code. It finds no stale read, and catches 19 defects. Its first violation
was its own omission: rule R4 survives a change of witnesses only because the swap publishes the namespace clock. That also needs
the confirmer to read the clock before the plan, and the code did the reverse. By inspection, no reply could use the gap: a read that
needs the later time is confirmed by the new witnesses or the store, which then hold it. The order was changed anyway.

Three witnesses with delayed votes did not finish in 25 s, and a change with delayed votes has 7.2 million states. So CI checks those
two cases with atomic votes, and thread interleavings and delayed votes with one witness at a time.

## Each change by itself

Seed 3 at 1.4 million operations/s, 9 namespaces, two alternating runs of 4 s.

| Variant | Fetch p99, ms | µs per operation |
|---|---|---|
| **Default** | 2.00, 2.09 | 1.95, 1.93 |
| The round starts after the lookups | 2.58, 2.34 | 2.02, 1.93 |
| The peer thread waits for rounds | 2.52, 2.31 | 1.99, 2.00 |
| Peers are answered every 300 µs | 2.27, 2.76 | 1.98, 1.96 |
| No spacing of rounds | 2.11, 2.38 | 2.10, 2.02 |
| Spacing of 1 ms | 2.40, 2.48 | 1.83, 1.90 |
| epoll | 2.24, 2.19 | 1.94, 1.94 |

The whole rewrite, on the former engine, at 400,000 operations/s and 9 namespaces; one run each, in µs per operation:

| Variant | Seed 1 | Seed 3 | Seed 4 |
|---|---|---|---|
| Before | 4.94 | 7.18 | 4.77 |
| **Deferred task work** | 4.33 | 7.17 | 3.78 |
| Cooperative task work | 4.45 | 7.14 | 3.65 |
| epoll | 4.32 | 7.05 | 3.83 |

So once epoll also receives and sends in bursts, io_uring has no measurable lead. Deferred task work wakes no epoll waiter, which had
caused stalls of 20 ms in `network-io.md`. The sockets are now also in an epoll set that only wakes the thread.

## Capacity

One search each, with trials of 5 s, in thousands of operations/s. The two tierkv rows are different commits. The target of twice Valkey is missed.

| System | Seed 1 | Seed 3 | Seed 5 |
|---|---|---|---|
| Valkey | 1,037 | 1,037 | 1,467 |
| 9 namespaces, before commit streams | 1,008 | 1,696 | 801 |
| 480 namespaces | 1,232 | 1,426 | 951 |

## What remains

In a profile of seed 5, the kernel has 37% and no function more than 6%. Almost all hot instructions wait for memory: the allocator's
free list (7%), the hop to a row's previous version (3%), and the prefetches themselves (5%). Replacing Tokio's executor was not tried,
because its task polls are below 2%. Connections prefetch only within their own input.

The table of recent writes now needs one lock per write instead of three. Its buckets shrank from five cache lines to two, by storing
times as 32-bit offsets. With its checks it takes 1.3% of the CPU time at 0.59 writes per read.
