# After a rename and a drop, a restore deleted the only copy

- ID: 0.3/restore-1
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `destination_of_a_move_is_left_after_a_drop_of_its_source` in `tests/simulation/tests/simulation/restores.rs`

## Symptom

After a snapshot, keys were renamed from `old:` to `new:`, and `old:` was dropped. A restore removed all destinations as inserts, and exited 0.

## Cause

A restore finds the sources of moves among the changed keys. A drop hides their tombstones, and merges then discard them.

## Fix

After any later drop, every destination of a move is left as `moved`. A new entry for the slot would be more exact, but the snapshots of 0.3.0 lack it.

## Cost

After a drop, a restore no longer undoes the rename of a key that was created after the snapshot, and exits 1 for it.
