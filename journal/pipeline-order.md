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

## Overload

Successful reads at five times the closed-loop capacity, on two one-core nodes with 500 connections. These are single runs on a busy machine, whose measured capacity varied from 1.05 to 1.47 million reads/s.

| Cumulative change | Million reads/s | Failed fetches with 9,990 connections on three nodes |
|---|---|---|
| The pipeline | 0.81 | 55-66% |
| A budget of reads for each loop iteration, and a request log without reference counts (not measured separately) | 0.85; 0.99 | None |
| Some restricted connections run a whole step | 1.65 | Not run |

A limit on the reads in flight was rejected unbuilt: one frozen owner would exhaust it. Nothing sheds a fetch by its age, so the surplus waits in the sockets.
