# On the endpoint, a long pipeline waited again and again for a missing owner

- ID: z-clients-4
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `pipeline_with_large_replies_waits_once_for_a_missing_owner` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

While one node's slots had no owner, a pipeline of 40,000 reads of 2 kB took over 14 s instead of 3 s.

## Cause

[A large response](deferred-reads-get-no-hold.md) restarted the hold of a read, also after an earlier hold of its backlog had timed out.

## Fix

It no longer does so after such a timeout.

## Cost

None
