# After a repair, a restore dropped keys that were deleted and written again

- ID: t-operator-3, f-tools-6
- State: fixed
- Found by: a model developer's review, and an independent model tester of the operator's tools
- Test: `crates/tierkv-admin/tests/admin/ledger_times.rs`

## Symptom

After a repair had rewritten logs, an import of a later export dropped 200 of 200 rewritten keys, with status 0.

## Cause

Repair flushed ledger entries without a time, and each later owner gave them the time of its own takeover.

## Fix

Every flush of a repair stores the manifest's commit times. A batch without one, or with one from a clock that the repair resets, gets the time of the repair plus the tolerated lead of a clock.
At first that made an export in the next 6.5 s lose the same keys. So the repair ends only after that time.
Entries that an earlier release has flushed get a time in their next merge, as before.

## Cost

A repair after a crash, or of a clock, takes about 8 s longer.
