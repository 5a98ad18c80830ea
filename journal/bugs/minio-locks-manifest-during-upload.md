# On MinIO, a death during a manifest upload delays failover by 30 s

- ID: commit-7
- State: no fix exists
- Found by: an independent model tester of the write path
- Test: the expected failure `known_bug_takeover_does_not_wait_for_a_locked_manifest_object` in `crates/tierkv-engine/tests/engine/store_assumptions.rs`

## Symptom

If a machine dies after sending a part of a manifest, with no FIN or RST, its namespaces are served 30 s later.

## Cause

MinIO holds the object's lock while it waits for the body, so nobody can read or replace that object.

## Fix

A successor must read that object, which may be the head, and its claim or seal must replace exactly that object (M1). Serving earlier could lose an acknowledged write. The manual names the delay.

## Cost

None
