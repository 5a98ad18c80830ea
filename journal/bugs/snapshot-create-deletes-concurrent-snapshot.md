# `snapshot create` exited 0 with a snapshot that a concurrent one had deleted

- ID: 0.3/restore-7
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `incomplete_snapshot_is_deleted_only_after_its_creator_has_timed_out` in `tests/simulation/tests/simulation/snapshots.rs`

## Symptom

With three manual snapshots, two `snapshot create` commands overlapped. One printed an ID for which `restore` said "was deleted".

## Cause

At the limit, the command deleted every snapshot that some namespace lacked, including one that was still being created.

## Fix

It deletes only those that are over 11 minutes old, and a creation fails after 10 minutes. A final check alone would race with the deletion. A creation that fails deletes its own parts.

## Cost

After a kill, the incomplete snapshot counts toward the limit for 11 minutes. The command reads the store's time twice more.
