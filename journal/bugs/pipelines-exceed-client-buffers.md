# Long pipelines took a node to 1.5 times `client_buffer_limit`

- ID: 0.3/N23
- State: no longer shows
- Found by: the simulation, in 1 of 3,000 seeds
- Test: `pipelines_stay_within_small_client_buffers` in `tests/simulation/tests/simulation/request_path.rs`

## Symptom

In seed 1098 of the request path, the client buffers reached 3.1 MB with a limit of 2 MiB.

## Cause

Not traced for that seed, whose events have changed since. It may have been [the unlimited writes of a stream](forwarded-writes-exceed-client-buffers.md), which showed in the same way.

## Fix

None beyond that one. The seed passes, and the test now includes it. So did about 350 further seeds with small buffers, between 1,000 and 2,800.

The check has allowed a fifth above the limit since it was written. That is the promised margin for peaks of memory: the limits tighten only once the buffers are full, and each connection then finishes its step.
The margin is narrow: with an intermediate version of another change, `reads_of_many_slots_stay_within_the_client_buffers` exceeded the check's bound by 1.3%. That was not traced.
