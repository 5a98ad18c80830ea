# A restore undid the trims and renames that `migrate` had copied

- ID: 0.3/restore-3
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `restore_is_refused_across_the_rows_of_a_complete_migration` in `tests/simulation/tests/simulation/snapshots.rs`

## Symptom

A snapshot was taken while `migrate` followed its source, which then trimmed and renamed keys. After a clean cutover, a restore exited 0, brought the trimmed members back, and removed the renamed key.

## Cause

A mirrored row adds no restore entries, and a migration that has missed no deletion left the floor alone. So its changes looked like overwrites.

## Fix

If the namespace has a snapshot, the end of a migration raises the floor batch, which refuses the restore of the earlier snapshots. Entries cannot work, because a source renames across slots.

## Cost

After such a cutover, earlier snapshots and exports need `--accept-lost-deletes`. The time floor stays, so imports of other files are unaffected. A migration that 0.3.0 ended stays exposed until its snapshots expire.
