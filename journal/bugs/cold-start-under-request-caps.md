# A cold start under request caps has late reads and stalled takeovers

- ID: K15
- State: partly fixed
- Found by: the cold-start scenario
- Test: `cold_start_finishes_under_a_low_cap_on_log_downloads` and `cold_start_of_four_nodes_finishes_under_one_low_cap` in `crates/tierkv-cluster/tests/cluster/throttling.rs`; `crates/tierkv-server/tests/server/read_deadlines.rs`; for late reads without CPU time, the expected failure `known_bug_deep_pipeline_fails_in_time_on_a_node_that_lacks_cpu_time` in that file

## Symptom

On 40 nodes with a cap for each prefix, [a read took 2.09 s](../fleet.md#scenarios-of-020) during the takeovers. The limit is 2 s.
No test shows that: it was seen on separate machines, with a saturated link at the store. Through the endpoint, with 40 processes on 24 cores, one took 2.44 s.

With 220 GETs/s for the logs of 120 namespaces, [few had an owner after 30 s](../store-rate-limits.md#takeovers-under-one-cap). In simulated time, with 12 namespaces, only a much lower cap still stalled takeovers:

| Nodes | Logs | Cap, GETs/s | Namespaces with an owner |
|---|---|---|---|
| 4 | 425 | 22 | All within 20 s |
| 4 | 425 | 8 | All within 50 s |
| 4 | 425 | 3 | 6 after 300 s |
| 1, as in the test | 135 | 1 | None after 300 s |

## Cause

Unknown for the read: its timers allow a hold of 1.4 s and then a load of 0.3 s, so it probably also waited for the CPU or the network.
A takeover failed once one log had waited three times for 10 s behind the node's rate limit, or none of its own logs had arrived for 20 s.
It then discarded its finished downloads, and the next attempt used the cap for the same logs.

## Fix

While the store is throttled or congested, a takeover repeats its downloads until none has succeeded for 120 s. The tests' takeovers then finish within twice the time that the cap allows for the logs.
The [late reads](cold-reads-exceed-two-seconds.md) have their own entry.

## Cost

On a store that throttles every request, a takeover or a tool that reads logs reports its failure after 120 s instead of about 30 s.

## After the rewrite of the request path

With 40 nodes on 32 saturated cores and 100,000 reads/s through the endpoint, the slowest read took 2.8 and 3.1 s, just after the takeovers. The three-node check gave 1.95 to 2.37 s.
Timings at the entry node showed reads that had lacked an owner, and whose deadline each outcome of an earlier read in their stream then extended by 130 ms. Such reads now have a fixed deadline, which a wait for credit does not restart either.
Three of four three-node runs then gave 1.94 s, and one 2.07 s. Passing the remaining time to the owner for more reads, and capping the allowance for round trips, had no visible effect by themselves.
Owners still often left these reads unanswered until the entry node's deadline, because a batch's replies waited for its last load.
[One clock for each connection](../read-deadlines.md) has replaced those corrections. With 16 nodes of a debug build on four saturated cores, a read still took 2.25 s.

## On 40 machines

`d304b9e3` at 402,000 reads/s through the endpoint, with one loop thread per node, rows of 256 bytes and eight stand-ins. All other conditions held, and none of 79 million answers was wrong.
The slowest read of each of the first nine seconds took 2.0, 2.7, 2.1, 2.0, 2.3, 2.8, 3.2, 4.4 and 4.9 s. In the other 171 s it took 1.98 s.

The generator sent at most 19 ms late. In those seconds the median node used 0.9 cores, and the hosts stole 1.5 to 2 cores from three machines, which later declared themselves `Slow`.
The rise suggests a backlog at one of those entry nodes, but the generator does not record which node was late. The store's links were full throughout, at 1.7 to 2.0 GB/s, and no GET was throttled.

## 40 processes on one machine

`tierkv check --scenario cold-start --nodes 40 --keys 2000000 --read-rate 100000 --threads 4` of `d304b9e3`, on 32 otherwise idle cores, failed only this condition, with 2,075 ms. The entry node's deadline is 1.85 s; the further 225 ms [were traced later](cold-reads-exceed-two-seconds.md). It ran once.
