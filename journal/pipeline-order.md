# The pipeline of forwarded commands

## Problem

The dispatcher of 0.2.0 had one group of commands in flight for each connection and slot, so a write waited for the previous commit.
With 500 updates a second on each hot key, the endpoint's write p99 was 519 ms. It charged replies only after their allocation, and a fetch took 2.2 times Valkey's CPU time.

## Order

| Option | Result |
|---|---|
| Send a slot's next batch after an acceptance message | Safe in a model of 5.2 million states. Not built: it adds a message to each batch of writes |
| Send at once; the owner remembers refusals | Not built: the owner cannot tell when it may forget one |
| Send at once; each command names its predecessor (F4-F6) | Chosen. An owner that has forgotten the stream refuses, which costs one round trip |

`tests/model/src/pipeline.rs` finds no violation in 8.4 million states of three commands, two epochs and one broken link. It has no deadlines or credit.

| Weakened rule | Violation |
|---|---|
| An unknown predecessor passes; the owner continues after a refusal; an accepted write can fail alone; the epoch changes in flight; a write follows one that found no owner | A write ran after a refused one |
| Retry with commands in flight; keep the replies of later reads | A reply went back in time |
| Retry behind a later write | A read saw that write |
| A broken link settles a write | It started after `INDETERMINATE` |

A server cannot see where a client's pipeline ends, so a write without an owner fails later writes only until its own reply.

## Wrong guesses

- Retrying "reads with no later accepted write". A write that is only sent also counts, and a later read that has completed must be repeated.
- Credit for only the first command suffices. Finished later replies filled the window, and starved the earlier writes.
- A wait for credit can always restart a timeout. Behind failures, reads then took 2.7 s in the simulation.
- `QUEUED` replies can count against credit. A read-only transaction can then never fit.

## Limits and deadlines

Two redis-py tests of long pipelines failed now and then, in 2 of 3 runs on a busy machine. Large buffered input restricts its own connection to 16 KiB of replies, so each `INCR` between two `ECHO`s of 30 KB needed its own commit. The client's send then timed out.

| Cumulative change | Result |
|---|---|
| The forwarder uses the larger reply limit of a connection with much input | 300 pairs take under 6 s instead of 29 s in paused time. 5 of 16 runs with real sockets still failed |
| That input includes the socket's buffer. A ring delivers 2 MiB before its receive is cancelled | 0 of 16, four at a time on three cores |

A write behind 8 MiB of unread replies expired in the input buffer. It had passed only with a remote owner, and only in the same step as the reads.
Scanning the input for a write was rejected unbuilt, because it would have run every earlier read. Now the connection admits further commands without running them, and credit decides (F8).

Of 3,000 request-path seeds, 8 missed a deadline. In each, two bounded waits added up. With these rules, 2 other seeds did; their causes are unknown.

| Sum | Rule |
|---|---|
| A queued read had 3 s behind a late write that had 1 s | It ends with that write |
| Each late read had its own grace period of 130 ms | One short period for each link, after a first timeout |
| A write learnt of its lost namespace, and then waited 1.4 s for a redirect | The hold counts from its arrival |
| The last reply was withheld for 1 s after a refusal | Not across 4.8 s |

The first guess for the 5.9 s of seed 820 was that `INDETERMINATE` renewed the rest of its pipeline. Ending that did not fix the seed. It was kept, because each window of a pipeline otherwise waits for its own timeout in an outage.

A read cannot both fail within 2 s and survive a link that heals at 1.9 s on a network that retransmits every 200 ms. The tests of 0.2.0 demanded both, one as an expected failure. The deadline won, and that test heals at 1.7 s.

## Overload

Successful reads at five times the closed-loop capacity, on two one-core nodes with 500 connections. These are single runs on a busy machine, whose measured capacity varied from 1.05 to 1.47 million reads/s.

| Cumulative change | Million reads/s | Failed fetches with 9,990 connections on three nodes |
|---|---|---|
| The pipeline | 0.81 | 55-66% |
| A budget of reads for each loop iteration, and a request log without reference counts (not measured separately) | 0.85; 0.99 | None |
| Some restricted connections run a whole step | 1.65 | Not run |

A limit on the reads in flight was rejected unbuilt: one frozen owner would exhaust it. Nothing sheds a fetch by its age, so the surplus waits in the sockets.

After 5 s the generator closes its connections, and leaves four times as many reads in their sockets as were served. A write may follow those, so the node must parse them.
These are three alternating runs of `tierkv bench stress overload --nodes 2 --server-cores 1 --store-cores 1 --generator-cores 1 --halt-idle-cpus`, on a busy machine. The builds also differ in unrelated commits.

| Reads of a reset connection | Capacity, thousand reads/s | Successful share of it | Recovery, s |
|---|---|---|---|
| Resolved, hashed, prefetched and then skipped | 870, 710, 811 | 0.67, 0.78, 0.78 | 2.5, 3.5, 2.3 |
| Discarded by their name | 760, 872, 639 | 0.69, 0.70, 0.96 | 1.4, 1.9, 1.5 |

That missed the target of 0.85. In a further run, a node served 690,000 reads/s in the closed loop, 80,000 in the surge's first second, 575,000 to 714,000 until the first timeouts, and 414,000 to 586,000 after them.
The profile of that last phase is flat: copies take 7%, prefetches 5%, all parsing 6% and the kernel 14%. [The cause](endpoint-speed.md#overload) was a queue on the links.

Refusing old fetches was rejected unbuilt. An error needs its request parsed and a reply sent, so at an estimated fifth of a read's cost, four refusals for each success would take most of the CPU time.
