# Concurrent pipelines of the same keys expire on a busy node

- ID: 0.3/gate-check-1
- State: partly fixed; a side effect of the fix of [contended backlogs](contended-backlog-is-slow-or-refused.md)
- Found by: an independent model tester of the fixes
- Test: `closed_window_renews_the_timeout_during_a_check` and `check_of_a_drained_backlog_renews_the_timeout_unless_it_finds_a_close` in `crates/tierkv-server/src/connection/arrivals_tests.rs`; `check_reads_a_full_receive_buffer_within_a_reservation` in `backlog_check.rs` beside it; the expected failure `known_bug_concurrent_pipelines_of_the_same_keys_do_not_expire` in `crates/tierkv-server/tests/server/flow_control.rs`

## Symptom

Three clients each sent 200,000 `SET`s of the same 20,000 keys, and then read the replies. In 4 of 4 runs, the rest of one or two pipelines got `UNAVAILABLE`, because a write had not started within `write_timeout`.

## Cause

A trace showed holds of 3 s. The socket held the whole rest of the pipeline, and each poll read only 128 KiB of it. The polls were slow, presumably because thousands of writes to reserved slots were resent every 10 ms.

## Fix

A read grows with the time since the previous one, such writes are resent every 200 ms, and acknowledged output renews the deadline during checks.

Five to seven clients then still failed in 4 of 4 runs. A trace showed three further causes:

| Cause | Fix |
|---|---|
| A client that is still sending reads no replies, so no acknowledgement renewed its deadline during a long check | Its closed window renews it, and the probe bytes are kept, also while the check reads |
| The kernel held over 30 MB, and opened its window only after most was read. The check read 16 MB/s, and copied its buffer for each MiB | The reads and the buffer grow by a quarter |
| Once the checks had read the whole pipeline, further ones renewed no deadline | They do, unless they find a close |

With a test build and all processes on four busy cores, 6 of 7 runs of six or seven clients then passed. In the other, behind the shipped balancer, one of seven pipelines expired; that is not traced. On simulated time, 21 workloads of 5 to 20 such pipelines, with up to 45 ms for each pass over the node's tasks, all passed. A node [with far less CPU time](writes-fail-without-cpu-time.md) still fails pipelines, also of different keys.

The expected failure gets the same error with seven pipelines of 100,000 writes, 15 ms for each pass, and client buffers of 128 MiB. With different keys they passed, as did pipelines of twice that length with 256 MiB. So its cause is probably [the memory for the checks](slow-contended-backlog-exhausts-buffers.md), and may differ from that of the real run.

## Cost

A backlog's write to a reserved slot can start 200 ms after the reservation has ended.
