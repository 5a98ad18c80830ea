# A node that replaced its damaged registration lost the wait for unregistered caches

- ID: z-tools-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `node_that_replaces_its_damaged_registration_keeps_the_wait_for_unregistered_caches` in `crates/tierkv-cluster/tests/cluster/lost_registrations.rs`

## Symptom

After a restore without `nodes/`, the first node's registration was damaged. The node restarted, and was then removed with a plain `node forget`. All 20 receipts became `complete`, while the directory of an unregistered node held the values.

## Cause

The successor of a damaged registration had an abandoned cache, but not the flag that makes [`node forget` refuse it](forget-confirms-unregistered-caches.md).

## Fix

Such a successor always gets the flag, also if `node forget --keep-cache` replaced the damaged record in between. Forgetting the node [before it has restarted](forget-of-damaged-registration-ends-wait.md) remains open.

## Cost

A node that started with a damaged registration needs `--former-caches` before a plain `node forget`, also without a restore. Erasure already waited for that command.
