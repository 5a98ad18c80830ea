# After a restore without `nodes/`, forgetting a damaged registration made `ERASURE` say `complete`

- ID: z-tools-2b
- State: fixed
- Found by: a model developer, while fixing [z-tools-2](damaged-registration-loses-unregistered-caches.md)
- Test: `forgetting_a_damaged_registration_keeps_the_wait_for_unregistered_caches` in `crates/tierkv-cluster/tests/cluster/lost_registrations.rs`

## Symptom

The first node after the restore stopped before `node forget --former-caches` was run. Its registration was damaged, and it was forgotten without a restart. All 20 receipts became `complete`, while the directory of an unregistered node held the values.

## Cause

That registration is the only record of the [wait for unregistered directories](erasure-complete-after-lost-registrations.md), and `node forget` cannot read it.

## Fix

Refusing a plain `node forget` for every damaged registration was built and rejected. It kept the receipt pending, but broke seven tests: that command is the documented remedy for an unreadable registration, and for each node that does not return after a restore.

Instead `node forget` assumes that a lost registration held the wait. It records the node as stopped with an abandoned cache, which unblocks takeovers and repair. `--former-caches` then makes it forgotten.
A forgotten record with an abandoned cache was considered: 0.2.0 nodes would ignore the cache, and `status` does not list such a node.

## Cost

One more command for each node whose registration is lost. The first command and `status` both name it.
