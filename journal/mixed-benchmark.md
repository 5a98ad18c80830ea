# Measuring capacity on mixed traffic

## Problem

0.1.0 led Valkey on reads alone, and was far behind once writes ran beside them. The benchmark could not show that. It had one table, read every row
before measuring, repeated its absent keys, and allowed one write in flight per row, so that a hot key got ten writes a second from a durable store.

All figures are from 8-core AMD EPYC virtual machines with other tenants on their hosts, one run each unless stated.

## Checking pipelined writes

| Option | Verdict |
|---|---|
| The job's oracle: one write in flight per row | Gives Valkey and tierkv different workloads, because their write latencies differ a hundredfold |
| A log of each row's writes in flight | A hot key has thousands, and every read would search them |
| **A version that determines the whole row** | Chosen: 32 bytes per row, and constant time |

A version is a generation and a number of edits. Successive edits write successive groups of fields, so the version gives each field's last write, and
each counter's value. Most replies are checked by one comparison with the expected bytes. This needs a row's writes to apply in order, so they share a
connection while any is in flight. A refused edit breaks the chain, and the row is then unchecked until its next whole write. That suits a benchmark
in which one failed request fails the trial, but not fault tests, so the job keeps its own oracle. The two share sockets, schedules and statistics.

## Halting CPUs

Valkey's fetch p99 followed CPU steal, and steal was highest at *low* load: the hypervisor is slow to wake a virtual CPU that has halted.
Three alternating runs of 4 s at 300,000 operations/s:

| Idle CPUs | Fetch p99, ms | Steal |
|---|---|---|
| Halt | 5.8, 5.1, 1.8 | 5.6%, 5.8%, 1.2% |
| Run a `SCHED_IDLE` loop | 1.9, 1.4, 1.5 | 0.2%, 0.2%, 0.3% |

Polling is the default. It raised the servers' CPU per operation by 5-16%, and bursts of steal above 1% remain.

## The search

The first search bisected, repeated each failed probe once, and could only lower the rate afterwards. Two disturbed probes in a row capped Valkey at
192,000 operations/s on seed 1, with a p99 of 1.1 ms, and so made 0.1.0 (193,000) its equal. Disturbances last seconds, so an immediate repeat is of little use.
The search now retests its upper bound after converging on it, and the long trials can climb. It gave 801,000 for the same seed, despite two disturbed probes.

Valkey with `appendfsync always` passed 400,000 in probes on seed 3, and then fell to 19,000, presumably because log rewrites shared its core. That would flatter tierkv,
so rewrites are off. On seed 1 it went from 16,000 to 65,000, together with the new search; the two changes were not measured apart.

## What did not help

A quarter of the generator's profile was `memmove` of a few bytes. Two rewrites avoided those calls, but the time only moved into their callers.
Million operations/s on one saturated core, seed 1, three alternating runs:

| Variant | Rate |
|---|---|
| `itoa` and appends to a vector (kept) | 1.06, 1.22, 1.42 |
| Digits formatted in place | 1.35, 1.45, 1.27 |
| All fields formatted into one slice | 1.45, 1.21, 1.21 |

The stand-in is unchanged. Under seed 2 it stored 130 MB per CPU second. A third of its time was MD5, which the ETag requires, and a quarter or more was the kernel
providing fresh pages for its files. No other function had over 5%. A trial that it limits is marked instead.

## 0.1.0

Thousands of operations/s on three nodes of one core, with all rows in RAM:

| Seed | Search | 0.1.0 | Valkey 9.1 | With fsync | Kvrocks 2.14 |
|---|---|---|---|---|---|
| 1 | Final, trials of 5 s | 119 | 801 | 65 | 34 |
| 3 | First, with log rewrites | 30 | 794 | 19 | 5 |
| 4 | First, with log rewrites | 32 | 950 | 228 | 99 |

0.1.0 fails on fetch latency with its cores 20-65% busy, so its capacity varies widely between runs. In the default tier scenario, 1.4-1.6% of its hot reads
went to the store, and 3.7-3.8% during and after the backfill. Between 89% and 99.6% of its fetches took over 5 ms.
