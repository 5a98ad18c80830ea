# A node's memory grows a little after its write queue is full

- ID: outage-memory
- State: open
- Found by: the outage scenario with 40 processes on one machine
- Test: `tierkv check --scenario outage --nodes 40 --write-queue-limit 200MB --threads 4`

## Symptom

In one run of `d304b9e3` on 16 cores, the worst node grew by 16.0 MB in the 18 minutes after its queue was full. The scenario allows 14 MB. Its whole growth was 194 MB, and every other condition held.
An earlier build had 12.1 MB against 11, with queues of 100 MB and an outage of 100 s. With queues of 1 GB on 40 machines, the condition held.

## Cause

Not traced, and the memory samples were not kept. The short run suggests a step and no leak.

## Fix

None yet.
