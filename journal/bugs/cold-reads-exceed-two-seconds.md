# In a cold start, reads on the endpoint took over 2 s

- ID: 0.3/N28
- State: partly fixed; not run on 40 machines
- Found by: the cold-start scenario
- Test: `reads_that_wait_for_a_takeover_are_not_all_repeated`, `finished_command_before_a_fetch_does_not_extend_its_deadline` and `delay_of_the_entry_node_does_not_extend_the_deadline_of_a_fetch` in `crates/tierkv-server/tests/server/read_deadlines.rs`; the expected failure `known_bug_deep_pipeline_fails_in_time_on_a_node_that_lacks_cpu_time` in that file

## Symptom

[With 40 processes](cold-start-under-request-caps.md#40-processes-on-one-machine), the slowest read took 2,075 ms. Eight nodes on five cores, at the same rate per node, gave 2,059 ms.

## Cause

A temporary build logged the arrival, admission, attempts and origin of each late read.

1. Each read that waited for a takeover asked the future owner every 10 ms, 20 to 32 times in all. With thousands of such reads, the event loops were saturated, and the timer of 1.85 s fired up to 130 ms late.
2. The reply to a handshake command waited for the fetch in its batch. Its late release then counted as the end of a wait for that command, which restarted the fetch's time: 2.8 s in the test.
3. If a busy node admitted a fetch late, the fetch's first answered read moved the origin to that admission. The other reads got the whole time again: 2.8 s after a delay of 0.9 s.

## Fix

1. Once a node has refused a namespace's reads for 50 ms, each link sends it one read every 5 ms. The others wait on the entry node until the epoch changes (`forwarding/owner_polls.rs`).
2. A wait for a command ends when that command does, and not when its reply leaves (`forwarding/command_wait.rs`).
3. If new input starts 50 ms late, nothing in the next 100 ms moves the origin.

The entry node's timer also fires after 1.75 s and a round trip, instead of 1.85 s.

`tierkv check --scenario cold-start --nodes 40 --keys 2000000 --read-rate 100000 --threads 4` then passed once on 32 otherwise idle cores, with 1,949 ms. An earlier run, whose host took about 40% of the CPU time, failed with 2.2 s and a drop of the hit ratio.

## Cost

After a failover, a waiting read can resume 10 ms later. An owner has 0.1 s instead of 0.2 s to report the failure of a late read, before the cached reads behind it in that stream fail too.

No timer helps a node without CPU time. Sixteen nodes on five busy cores, a third of the cores that the scenario has, still answered some reads of deep pipelines after 2.5 s, because they admitted them that late.
