# A slow node's namespaces move while their queues drain

- ID: fleet-1
- State: open
- Found by: the outage scenario on 40 machines
- Test: none

## Symptom

One node had declared itself `Slow` during a store outage, because its host stole a fifth of its CPU time. When the store returned, reads of its three namespaces got `UNAVAILABLE` for up to 9 s: 3,250 in all. No answer was wrong.

## Cause

The planned moves began as soon as the store answered, with 1 GB queued. No handover had published its queue after 10 to 15 s, so the successors took the namespaces by force.
Those takeovers needed 2 to 9 s, on a store that all nodes' queues kept busy.

## Fix

Not tried: start no planned move of a namespace whose queue is older than `write_timeout`. The whole drain took 38 s.
