# A drop that was ended with Ctrl-C later deleted acknowledged writes

- ID: 0.3/restore-11
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `abandoned_drop_deletes_no_later_write` in `tests/simulation/tests/simulation/prefix_drops.rs`

## Symptom

The store refused table uploads, so `tierkv drop` hung, and the operator ended it. When the store recovered, the drop deleted 300 writes that were acknowledged 6 s after that end.

## Cause

The owner runs a drop in a task that only fencing cancels. Its first flush has no deadline and holds no write, and nothing checked the client afterwards.

## Fix

Rule J1: once writes are held, the owner checks that the connection is open and the step has not timed out. Otherwise it releases the writes and deletes nothing.
The check follows the hold, so that no write can be acknowledged between the two.

## Cost

Writes are held for one more check of a socket, for at most 1 s. If the first flush takes over 20 s, the tool's next attempt flushes again.
