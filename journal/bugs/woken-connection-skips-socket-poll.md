# A busy connection took several turns before its thread polled the sockets

- ID: 0.3/flaky-test
- State: fixed
- Found by: an independent model reviewer, who ran the test command
- Test: `pipeline_of_slow_reads_yields_to_other_tasks` in `crates/tierkv-server/tests/server/long_pipelines.rs`

## Symptom

That test failed in 56 of 100 runs on an idle machine, always for the direct port. Its longest gap was 44 to 49 ms, or 16 reads, where one turn has three.

## Cause

A connection ended its turn with `yield_now`, which returns at any wakeup. Each turn woke the confirmation worker, and its round woke the connection again. Tokio polls sockets, timers and deferred tasks only when its queue is empty, or after 61 polls.

A profile also showed a second gap of 45 ms on the endpoint: the first TLS handshake of a process seeds its random numbers.

## Fix

The connection now waits for the deferred wakeup itself (`connection/task/turn_end.rs`). The gap is 11 to 13 ms, one turn. The test has the same workload and limit, and makes the first handshake before it measures.

A latency in the test's network was tried first. It only lowered the gap to 30 ms, which showed that the server was wrong, not the test.

## Cost

One allocation for each connection. A connection that has used its whole turn sends its confirmed replies only in its next one.
