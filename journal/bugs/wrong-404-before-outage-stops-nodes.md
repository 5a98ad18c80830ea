# Wrong 404s before a long outage made all nodes exit

- ID: 0.3/serving-check-6
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `node_survives_a_long_outage_that_begins_with_wrong_replies` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`

## Symptom

For 3 s the store answered 404 for `nodes/` and refused uploads. An outage of over `outage_read_limit` followed. When it ended, all nodes exited, although no registration had changed. No release had this bug.

## Cause

After [a restoration](forgotten-process-restores-registration.md) with an unknown outcome, a process took every intact registration for that upload, applied too late.

## Fix

A restored record has a new, answered challenge. So a registration that equals the one from before the loss shows that no restoration has applied, and the process continues.

## Cost

None. The process still exits if a peer or a tool has written a challenge meanwhile.
