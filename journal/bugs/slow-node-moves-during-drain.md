# A slow node's namespaces move while their queues drain

- ID: fleet-1
- State: fixed
- Found by: the outage scenario on 40 machines
- Test: `slow_node_serves_cached_reads_while_the_backlog_of_an_outage_drains` in `crates/tierkv-server/tests/server/slow_stores.rs`

## Symptom

One node had declared itself `Slow` during a store outage, because its host stole a fifth of its CPU time. When the store returned, reads of its three namespaces got `UNAVAILABLE` for up to 9 s: 3,250 in all. No answer was wrong.

## Cause

The planned moves began as soon as the store answered, with 1 GB queued. No handover had published its queue after 10 to 15 s, so the successors took the namespaces by force.
Those takeovers needed 2 to 9 s, on a store that all nodes' queues kept busy.

## Fix

A node refuses planned moves while it has timed-out writes queued after an outage. It does so for at most two minutes, so a node whose uploads hang still loses its namespaces.
The first version waited only while commits were less than 15 s apart. That had no bound, and ended too early when one commit took 25 s.
A node that is stopping, or that alone lacks the store, does not wait.

Without the fix, the test's reads fail 12 s after the outage.

## Cost

A slow node keeps its namespaces until its queue has drained, for up to two minutes, and a rebalancing waits as long. A graceful stop during a drain can still fail reads for the time of a takeover.
