# Long pipelines took a node to 1.5 times `client_buffer_limit`

- ID: 0.3/N23
- State: open
- Found by: the simulation, in 1 of 3,000 seeds
- Test: no dependable expected failure; seeds below 1,000 run in `pipelines_stay_within_small_client_buffers` in `tests/simulation/tests/simulation/request_path.rs`

## Symptom

In seed 1098 of the request path, the client buffers reached 3.1 MB with a limit of 2 MiB.

## Cause

Not traced for that seed, whose events have changed since. It may have been [the unlimited writes of a stream](forwarded-writes-exceed-client-buffers.md), which showed in the same way.

## Fix

None beyond that one. On one build, the seed passed, and so did about 350 further seeds with small buffers. A few commits later, it reached 2.63 MB, which is 3% above the check's bound.
So it can be neither a passing test nor a strict expected failure.

The check has allowed a fifth above the limit since it was written. That is the promised margin for peaks of memory: the limits tighten only once the buffers are full, and each connection then finishes its step.
`reads_of_many_slots_stay_within_the_client_buffers` exceeded that bound by up to 1.3% on two builds. It still failed when a command of many slots waited for three times the size of its parts instead of twice, and for up to half of the buffers instead of a quarter. That change was not kept.
A connection's limits now tighten once seven eighths of the buffers are used, which leaves room for the steps that have started. That test passed again, unchanged.

It then failed on further builds, and a trace of the reservations showed why. A command of about 600 slots waited for room for its queue only, but also took its credit and a stream on its own node: 645 kB in all. The streams of other entry nodes came on top.
It now waits for 1.5 kB for each slot, up to half of the buffers. The test's peak is then 11% above the limit. On a node with scarce buffers, such a command waits or gets `OOM` sooner.
