# Why the direct port has less capacity than 0.2.0

## Problem

The direct port had 0.55 times the capacity of 0.2.0. The suspects were [the wait for marked batches](waits-for-marked-batches.md), the replicas' tasks, and the checks that each command has gained.

**Most of the loss is the CPU time of [replicas](replica-reads.md).** It is flat: outside the kernel, none of their functions has 2% of the time. The changes below halve the pause after a commit, but recover only about one point of a core.

All figures are of `tierkv bench compare --direct` with three one-core nodes and 480 namespaces. *Control time* is `event_loop.task_seconds_total_by_class.control`, as a share of one node's core.

## Isolation

Single searches with `--probe-duration 1s --duration 4s`, four side by side on an otherwise idle virtual machine with 32 AMD EPYC cores. Each cell has the capacity in thousands of operations/s, and the control time near it.
The last two variants break promises, and only bound a gain.

| Variant | Seed 2001 | 2002 | 2003 | 2004 | Geometric mean |
|---|---|---|---|---|---|
| 0.2.0 | 1,035; 5% | 1,275; 17% | 1,197; 11% | 958; 23% | 1,110 |
| `TIERKV_STANDBY_INTERVAL=0s` | 871; 7% | 672; 12% | 1,602; 9% | 800; 20% | 930 |
| Defaults | 1,134; 18% | 474; 27% | 958; 21% | 503; 35% | 710 |
| The same again | 31 | 435; 25% | 710; 22% | 714; 42% | |
| The owner's reads ignore Q3 | 671; 17% | 448; 26% | 1,562; 24% | 336; 32% | 630 |
| Replicas receive batches, but apply none | 581; 14% | 474; 22% | 1,349; 20% | 503; 33% | 660 |

Identical searches differ by up to 40%, so only the control time is precise. The search that ended at 31 had a p99 of 9 to 15 ms in half of its last trials, which is not explained.
The fetch p99 fails first, with the cores 90 to 99% busy, and the write p99 passes 500 ms at about the same rate.

Whether the other changes since 0.2.0 cost the remaining 16% is open. In profiles of seed 2002 at 400,000 operations/s, the time outside control and background tasks was 6% above 0.2.0's, while those tasks took 2.3 times as long.
Of the whole profile, the feed's sockets, TLS and copies had 8%, the replicas' tasks 7%, and the standby's SSD copy about 3%.

## Roofline

Seed 2001 at 500,000 operations/s, so 37,000 writes/s on each node. Three alternating runs of 4 s on five reserved cores of a shared Intel Xeon machine; the last two rows ran after the others:

| Variant | Control time, % | Server µs per operation | Fetch p99, ms |
|---|---|---|---|
| 0.2.0 | 7.0, 5.8, 5.7 | 3.47, 2.97, 3.00 | 24, 8.1, 7.2; the generator was late in two |
| Before the changes (`409d1add`) | 15.1, 13.4, 13.5 | 3.61, 3.38, 3.54 | 2.8, 2.3, 2.4 |
| **After the first four** (`2c561038`) | 12.5, 12.4, 13.4 | 3.55, 3.46, 3.69 | 2.2, 1.8, 2.5 |
| The same without replicas | 4.3, 4.7, 4.6 | 2.75, 3.08, 3.06 | 1.4, 4.9, 1.7 |
| `--namespaces 48` | 6.7, 5.7, 6.3 | 3.53, 2.99, 3.04 | 1.8, 1.5, 5.3 |
| The same without replicas | 2.2, 2.1, 2.1 | 2.92, 2.68, 2.65 | 1.6, 1.7, 1.7 |

So a replica costs about 1 µs for each small write, and 26 µs for each batch. The first is the floor of this design, in which each write is encrypted, sent, checked and indexed a second time.
The second is mostly cache misses, and takes 4% of a core with 160 namespaces on a node. With the 12 of a 40-node cluster it would take 0.3% (extrapolated).
Removing all of it would gain about 4%, and removing replicas about 30%. Twice Valkey's capacity is out of reach of either.

## Changes

Each gain is the share of that work in profiles of seed 2001, before and after.

| Change | Gain |
|---|---|
| A commit makes all batches visible first. Their feed states and flush checks follow in slices; whoever takes a publication lock sends the pending state, so no manifest overtakes it. The loop answers peers between two namespaces | With the next change, the pause's median fell from 0.58-0.85 ms to 0.31-0.47 ms near capacity. Its share fell from 1.3% to 0.8% |
| A node with over 16 namespaces compares each replica's rows less often | 0.5% to 0.1% |
| Sampled reads wait 1 s for their report, unless a row follows or 16 are collected | 1.1% to 0.6% |
| Applying a batch no longer wakes the task that waits for trees | 0.3% to 0 |
| The feed encodes frames into one buffer, and zeroes none that it receives | Not measured. Zeroing had 0.4% of a profile of seed 2004 |

## Scheduling and Q3: no gain

Fetch p99 in ms near capacity, in alternating runs of 5 s on the EPYC machine. The host delayed the cores during the first run of the first four variants.

| Variant | Seed 2001, 900,000/s | 2002, 520,000/s | 2003, 1,000,000/s | 2004, 520,000/s |
|---|---|---|---|---|
| Before the changes | 52, 7.6, 7.4, 7.8 | 18, 5.0, 3.9, 4.5 | 50, 7.1, 5.8, 10.5 | 135, 6.8, 4.0, 4.6 |
| **After the first four** | 8.0, 7.9, 7.2, 7.4 | 5.6, 4.3, 5.1, 3.2 | 9.7, 4.4, 4.3, 5.9 | 7.5, 3.1, 6.6, 2.2 |
| The owner's reads ignore Q3 | 5.2, 5.2, 5.6, 5.2 | 4.4, 5.4, 5.2, 6.4 | 10.4, 4.5, 6.8, 2.0 | 6.0, 5.4, 5.4, 6.1 |
| Turns of at most 600 µs | 6.3, 8.2, 6.2, 6.5 | 5.1, 3.8, 3.3, 3.7 | 9.0, 6.9, 2.3, 8.6 | 6.3, 3.6, 2.5, 4.4 |
| A nearly constant control share of 27% | 8.6, 9.6, 5.2, 3.9 | 5.0, 3.7, 2.9, 5.4 | 8.8, 3.7, 3.5, 6.0 | 6.6, 6.0, 5.5, 4.7 |

The guess that Q3 ends the search was wrong: ignoring it helped on one seed, whose write p99 was over 1 s anyway. In traced iterations of over 2.5 ms, connections took about half or more of the time, and the thread was rarely preempted.

## Not built

- **Applying batches only on demand.** It saves at most 3 to 4 points of control time. A hedged read would then wait for a backlog, just when an owner has failed.
- **Marking 24 namespaces at a time.** A read waits for its own round of the same witnesses anyway, so Q3 adds little besides the pause. Each commit would take seven round trips.
