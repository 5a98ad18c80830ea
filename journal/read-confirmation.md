# Read confirmation

**Problem.** A swap fences a former owner's writes, but it can still answer from its cache, and so return a deleted key.
Every read needs proof of ownership that is younger than the request, at a cost that a RAM hit can bear.

## Options

| Option | Cost of a read | In a store outage | Trusts clocks |
|---|---|---|---|
| Ask the store | 20 ms median, 100 ms p99 | No reads | No |
| A lease from the store | None | Reads stop when it ends | Yes |
| **A round to `r` of `k` witnesses, with the store as the fallback** | One round trip, shared by all waiting reads | Reads continue | No |
| The same, with rounds valid for a while (`--read-lease`) | None | Reads continue | Yes |

The last two were built and measured; `performance/cluster.md` in the manual of 0.1.0 has the current table. In the first version, at 3 nodes, confirmation added about 0.15 ms to the
median fetch, and 3 µs of CPU to a read at 400,000 reads/s, which nearly doubled it. At 40 nodes a fetch brings only 1.4 reads to a node, so little
is shared, and it also doubles the CPU. `--witness-count 2` saved 15 to 25% of the total there at 10,000 reads/s; at 50,000 the
difference was within the noise of the overloaded machine.

The lease is still not the default: a frozen virtual machine's clock stops, and one stale read is a compliance incident. Nor are two
witnesses, since a failover then needs both.

## The design

- **One socket per worker thread.** A shared confirmer would add two cross-thread wake-ups to each round. Here the reply arrives in the
  `epoll_wait` that the worker makes anyway.
- **Tickets instead of waiter lists.** A read notes the number of the next attempt, and any later success confirms it, by witnesses or by the
  store. Nothing is allocated per read, and a repeat is simply a new round.
- **All of a node's namespaces have the same witnesses**, so one datagram covers them.
- **Ask `r` witnesses, and the rest after a hedge delay.** Four datagrams instead of six. A witness that misses a round moves to the back, so
  a dead one delays a single round. The store is asked after 20 ms, one request at a time per worker and namespace.
- **Up to 8 rounds in flight, 250 µs apart.** With only one, a read would wait for up to two round trips between zones.
- **The socket is registered for reading only**, because with write interest each sent datagram wakes the poller. The timer ticks while
  rounds exist, instead of being set for each.

These were designed in from the start, and their gains were not measured one by one.

## Where the time goes

`strace` shows the minimum for this design: two sends, one wait and three receives on the owner, and a wait, two receives and a send on each
witness. In a profile of 5 nodes at 40,000 reads/s, 73% of the time was in the kernel, and 41 points of that in switching and waking threads; the
largest function of the confirmer had 0.8%. I had expected authentication and encoding to matter, and they do not. `sendmmsg` would save one system
call and no wake-up, so it was not built.

What helps is fewer rounds. A fixed delay of 200 µs was not built: Tokio's timers have a resolution of 1 ms, so the delay would have to end at the
next request, and a closed-loop client whose requests all wait for that round sends none. Instead a worker polls its sockets before a round, for as long
as each poll brings more reads and for at most 250 µs. `journal/network-io.md` has its gain; the figures above were measured without it.

## The price of a wake-up

The following figures come from a virtual machine with 8 Zen 5 cores. Its host has other tenants, so compare only within a table.
The load is 400,000 reads/s from RAM in fetches of 20, on three nodes with two threads each that share five cores; medians of three
alternating runs of 2 s.

A UDP echo between two pinned threads, with no other work, gives the roofline of a round:

| Witness waits in | Sender's `sendto` | Witness's CPU time | Round trip |
|---|---|---|---|
| A blocking `recvfrom` | 22-27 µs | 24-30 µs | 64-77 µs |
| `epoll_wait`, with or without a timeout | 22-28 µs | 25-36 µs | 62-83 µs |

So waking an idle virtual CPU costs about 50 µs, however the witness waits. Half of a worker's samples were in switching and waking
too. Fewer system calls, connected sockets or datagrams through the ring cannot touch that, and were not built. Nor was answering on the
worker threads: an idle worker costs the same wake-up, and a busy one would put its queue into other nodes' reads. Counting the owner gains
nothing, since `r` of `k` already is a majority with the owner.

## Spacing rounds

| Variant | Rounds/s | CPU per read | Of that, witnesses | Fetch p50 |
|---|---|---|---|---|
| No spacing | 27,200 | 9.1 µs | 1.9 µs | 0.53 ms |
| **500 µs** | 9,500 | 7.3 µs | 0.9 µs | 0.92 ms |
| 1 ms | 5,200 | 7.0 µs | 0.6 µs | 1.37 ms |
| Lease | 22 | 5.0 µs | 0 | 0.25 ms |

500 µs has most of the gain. 1 ms also raised the p99 at 20,000 reads/s from 1.1 to 2.6 ms, because that rate is just high enough to start
spacing and too low to sustain it.

The first read after the delay starts the round, so no fine timer is needed. If that read does not come, a 1 ms timer does, and the overrun
is charged to a budget. An empty budget suspends spacing, which protects clients that wait for their replies: one such client
had 2,460 reads/s against 2,710 without spacing, and eight had 16,200 against 15,200, both within the machine's noise.

Two first guesses were wrong:

- **A fixed suspension of 1 s.** On an overloaded host, stalls emptied the budget, and spacing was off when it helped most: 13,700 rounds/s.
  The suspension now starts at 2 ms and doubles. A later run with a similar p99 had 8,700 rounds/s.
- **Letting any timer tick end the delay.** With a spacing of 900 µs the tick is always nearly on time, so a sequential client stayed at
  1,000 reads/s for good. A test reproduces it. A tick now ends only a delay that has clearly overrun.

Gathering also had a flaw on io_uring. After its yield it ran before the connections that the ring's driver had just woken, saw no new
read, and ended. Queueing behind them cut the rounds of 64 closed-loop connections from 950/s to 730/s at pipeline 16, and from 1,150/s to
970/s unpipelined, at the same throughput. Those rounds now cover most of the connections, so spacing adds nothing there. Five later alternating
runs confirmed the fewer rounds, but showed no gain in CPU time: 1,684 against 1,672 ns per GET at pipeline 16, beside 1,220 ns without witnesses
and 2,141 ns for Valkey.

## Sleeping between rounds lost

Reads wait for the next round anyway, so a worker could sleep until then instead of waking for each request.
`experiments/network-io/pause-between-rounds.patch`, on commit edf417c, does that in Tokio's park hook.

| Variant | CPU per read | Fetch p50 |
|---|---|---|
| io_uring, no sleep | 6.2 µs | 0.79 ms |
| io_uring, sleep | 7.6 µs | 0.81 ms |
| epoll, sleep | 6.6 µs | 0.80 ms |
| io_uring with `DEFER_TASKRUN` and an eventfd, no sleep | 3.0 µs | 20 ms |
| The same, sleep | 3.5 µs | 20 ms |

In a second, noisier series, epoll took 7.4 µs with the sleep and 7.5 µs without. Our reading, not verified: cooperative completions
interrupt the sleep anyway, and the guest polls through short idle periods, so the wake-ups that the sleep removes are the cheap ones.
Deferred completion does not interrupt it, but its eventfd arrived about 20 ms late on this kernel (7.3), as if through an RCU callback.
Those two rows only show what batches of 20 ms would save.

## The hedge delay

It was a fixed 1.5 ms, so on a network with a longer round trip 90% of rounds asked the third witness. It is now the smoothed round trip
plus four deviations, or plus half if that is more, between 1 and 15 ms. Only witnesses that were asked first give samples, so a lost
datagram does not raise it. With a simulated delay of 3 ms each way, no round of 100 is hedged once the estimate has settled.
