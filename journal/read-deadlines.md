# The deadline of a read on the endpoint

## Problem

A cold miss must fail within 2 s. [In a cold start](bugs/cold-start-under-request-caps.md), reads took 2.07 s on three nodes and 3.1 s on 40, and [some seeds](bugs/late-read-errors-in-repeated-isolation.md) of the simulation missed too.
A read's time ran from its admission. Six mechanisms then corrected that start or extended the deadline: a hold of the connection, a period without an owner, a slot's resume time, a stream's progress,
a backlog's start after a route failure, and the load deadline of the direct port. Each fix added an exception to another one. The latest made the reads of a slow reader time out after a failover.

## Options

Only the first and the last were built. The others were rejected on paper, for the case that the table names.

| A read's time runs from | Result |
|---|---|
| Its admission, with corrections | The misses above |
| Its arrival, always | A pipeline of cold reads that needs over 2 s fails |
| Its arrival, plus an allowance for each earlier reply | The 199 cached rows of a fetch extend the deadline of the last. In a cold start, cached rows renew a whole backlog |
| Its arrival, but only gaps of over 0.3 s between replies count | With loads of 0.4 s, the fifth window of a pipeline fails |
| Its arrival, or the admission of the latest answered command (F7) | Chosen |

The chosen origin needs no threshold. Within one window it precedes no arrival, so a fetch has exactly one deadline. A pipeline of any length succeeds while its windows take less than 0.55 s each.
The first estimate was half of the timeout, but a test with 0.6 s failed: a fast owner frees part of the window before a slow one lets the origin move, so three windows share 1.65 s.
A failure stops the origin, so a backlog behind it counts from its arrival. That period is measured from the failed read's start: reads that are shed for their age would otherwise prolong it for ever.

[Three later fixes](bugs/cold-reads-exceed-two-seconds.md) keep a node's own delays from moving the origin, and end a read after 1.75 s.

The origin is one value for each connection, so no state of a slot or stream takes part. The entry node's timer alone keeps the promise. An owner's timeout only lets the cached reads behind a cold one succeed.
A read that has already waited goes through the local executor even on its owner, because that timer cannot end a read that runs in place.

## Why owners answered late

After a takeover, one batch carried reads of all ages. The owner held a batch's replies until its last load had ended, to send them together. So the failure or cached reply of a read with 0.1 s left waited for a read with 1.5 s left.
A batch with a shortened timeout now releases each reply when it is first.

## Cost

- A read waits 1.65 s for an owner instead of 1.8 s, and 1.85 s for a response instead of 1.95 s.
- For up to 2.85 s after a failure, the cold reads of a pipeline that is older than 1.65 s fail too. The direct port does the same for 3 s.
- A read that has waited for 1.65 s in the socket of a paused node is answered only from a cache.
- Once a read that waited for admission has succeeded, and none has failed, the reads behind it can end later than 2 s after their arrival.

## Results

| Check | Before | After |
|---|---|---|
| Slowest read of `tierkv check --scenario cold-start --throttle bucket --get-limit 100 --nodes 3 --duration 20s --keys 60000 --read-rate 4000` | 1.94 to 2.07 s | 1.81 s, in a debug build on a busy machine, before the changes below |
| Request-path seeds with a late read | 3 of 3,000, without terms | 0 of 5,000, with terms, before the changes below |

The same scenario, with a cap for each prefix, `--keys 200000 --read-rate 25000 --row-size 256`, and all processes on four saturated cores. Each figure is one run; a debug build needs more CPU time.

| Cumulative change | Build | Slowest read, 10 nodes | 16 nodes |
|---|---|---|---|
| The clock; any reply that is unsent for 0.1 s moves the origin | Release | 3.23 s | 3.20 s |
| Only full output does, and the owner's deadline is 1.65 s instead of 1.75 s (not measured separately) | Debug | 2.02 s | 2.25 s |
| At most one retry pass for each 50 µs times the waiting commands (not kept) | Debug | 2.21 s | 2.26 s |

A node that lacks CPU time leaves replies unsent for a fast reader too, so those say nothing about the client. The rest of the excess is not traced: even reads that only lacked an owner were 150 to 240 ms late, and the profile is flat.

With the final rule, none of 3,000 seeds had a late read. Seed 1098 exceeded the client buffers, which it had not with the first version. It has no read timeout; whether the local executor's streams cause it is not known.
The seeds had run without terms because of seed 120. On `1e7c7b58`, which turned them off, seeds 0 to 239 pass with terms, so that failure was not reproduced.
