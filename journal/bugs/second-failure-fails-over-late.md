# A failover can take over 2 s on a busy machine

- ID: 0.3/second-failure
- State: partly fixed
- Found by: the project's own fault scenario
- Test: `crates/tierkv-cluster/tests/cluster/consecutive_failures.rs`, with the expected failure `known_bug_failover_with_slow_store_requests_takes_at_most_two_seconds`; the unit test in `tools/tierkv-check/src/deployment/socket_lookup.rs`; `failover_and_rolling_restart_meet_their_limits*` in `crates/tierkv/tests/check.rs`

## Symptom

In two of three runs of `tierkv check --scenario failover`, a pause or isolation took 2.6 to 4.1 s to fail over. No answer was wrong.

## Cause

There were three.

The check starved the nodes. To find the sender of each peer connection, its relay read `/proc/net/tcp`, which took 23 ms on an idle machine, and longer with more sockets.
In a profile, the check's threads took 3 to 4.8 of 6 cores for about a second in each fault. The nodes' event loops then waited 90% of the time, so each store request of a takeover took several times as long.
The [votes on connections](slow-failover-without-peer-tcp.md) have added connections since 0.3.0; their share was not measured.

A node that had lost a namespace did not claim it again for 1 s, which doubles up to 8 s, even if the new owner had failed meanwhile. 0.3.0 has that delay too.
On simulated time, it caused the slowest of 720 failovers in the scenario's fault sequence (1.5 s), and over 3 s after three losses in a row.

The stand-in's [overwrites waited for the disk](../s3-stand-in.md#overwrites), which parallel tests share.

## Fix

The relay asks the kernel for that one socket, and the stand-in's overwrites no longer wait. Beside six writers that flush, nine failovers then took 1.22 s on average instead of 1.43 s. The scenario's faults, load and limit are unchanged.

The delay lets a claimant activate, and keeps two sides of a partition from competing. So it now ends once the new owner answers that it serves.

**Still open.** After the detection (0.48 s), the first write to a paused node's namespace waits for 14 store requests in sequence. So it misses 2 s once each takes 110 ms, including the node's wait for a core.
0.3.0 makes one fewer, because it writes the activation only once. That upload is part of the fence. On equal load, the median failover took 1.2 s in both releases.

| CPU time | Failovers | Slowest |
|---|---|---|
| At least 15% of the cores idle | 51 | 1.65 s, beside the six writers and before the stand-in's fix; otherwise 1.39 s |
| Under 5% idle, beside compilers | 64 | 2.62 s, with takeovers of up to 1.2 s; three took over 2 s |
| All processes paused half of the time, in slices of 30 ms | 18 | 2.24 s; one took over 2 s |

CI gives the scenario five cores of its own, of which a failover needs about 1.5. So its test enforces the 2 s, unless `/proc/stat` shows that the hypervisor took over a quarter of a core in some second of the run.
One earlier run beside all other tests took 2.5 s. Whether the disk or the hypervisor delayed it is unknown.

## Cost

None was seen. A failover still needs about 0.5 s for the detection, and 0.45 s for store requests in sequence. With 2.5 times the latency of the `s3` profile, 6% of the simulated ones took over 2 s.
After the fix, 20 of 23 runs of the scenario passed, including the last 15. In the other three, the hypervisor took half to two thirds of the cores' time, and failovers took up to 3.7 s.
