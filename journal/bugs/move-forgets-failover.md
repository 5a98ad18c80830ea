# A planned move ended the refusal of writes from before a failover

- ID: late-write-1
- State: fixed
- Found by: a model developer's review of a failed failover scenario
- Test: `connection_from_before_a_failover_cannot_write_after_a_further_move` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

A key failed over, was deleted, and moved on within 6 s. Its new owner accepted a `SET` on a connection from before the failover.

In one run, the failover scenario found a deleted key after its late writes. That run left no logs. Its pause may instead have fallen into a planned move, which the scenario now detects.

## Cause

Rule A1 asked only how the current activation had come about. A node also forgot the failover if it had to repeat its own activation.

## Fix

Each node keeps the time of the latest failover of a namespace, and reports its age to the successor. The model keeps the rule through moves too.

## Cost

For the rest of the 6 s, the next owner also refuses one write on each older connection. Nodes of earlier releases neither report nor use the time.
