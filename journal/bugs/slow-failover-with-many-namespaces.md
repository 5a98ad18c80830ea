# A failover takes over 2 s with 480 namespaces on three nodes and a link of 1 Gbit/s

- ID: K19
- State: fixed
- Found by: the project's own benchmarks, and reproduced by an independent model tester
- Test: `many_namespaces_fail_over_within_two_seconds_on_a_slow_link` in `crates/tierkv-cluster/tests/cluster/recovery.rs`

## Symptom

After 60 s of 10,000 writes/s of 1 KiB, a failover takes 3.2 to 3.8 s. With 300 writes/s it takes 1.3 s. No answer is wrong.

## Cause

Each successor downloads the failed node's whole stream, up to 256 MiB, which takes 2.1 s on that link.

## Fix

A flush cycle of at most 20 s was tried. The test, which takes 3.9 s without it, then passes, but it simulates no CPU time. Interpolating the measurements above gives about 2 s on real nodes, for at least three times as many flushes, so it was not kept.
An [earlier trial](../slow-stores.md) on real nodes also did not reach 2 s. Standbys now [follow a feed](../feed.md), which removes the download. A successor without a replica still needs it.

## Cost

None
