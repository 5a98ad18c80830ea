# After a restore without `nodes/`, forgetting a damaged registration can make `ERASURE` say `complete`

- ID: z-tools-2b
- State: open
- Found by: a model developer, while fixing [z-tools-2](damaged-registration-loses-unregistered-caches.md)
- Test: the expected failure `forgetting_a_damaged_registration_keeps_the_wait_for_unregistered_caches` in `crates/tierkv-cluster/tests/cluster/lost_registrations.rs`

## Symptom

The first node after the restore stopped before `node forget --former-caches` was run. Its registration was damaged, and it was forgotten without a restart. All 20 receipts became `complete`, while the directory of an unregistered node held the values.

## Cause

That registration is the only record of the [wait for unregistered directories](erasure-complete-after-lost-registrations.md), and `node forget` cannot read it.

## Fix

Refusing a plain `node forget` for every damaged registration was built and rejected. It kept the receipt pending, but broke seven tests: that command is the documented remedy for an unreadable registration, and for each node that does not return after a restore.
A fix needs a record of the wait outside the registration, which is a new stored object. Until then, run `--former-caches` as part of the restore, and destroy every cache directory that no registered node uses before forgetting a node whose registration is damaged.

## Cost

None.
