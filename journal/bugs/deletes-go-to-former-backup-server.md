# After `backup --to-endpoint`, deletes still went to the former server

- ID: 0.3/leads-15
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `deletes_reach_the_new_server_once_the_command_has_returned` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

The command named a copy of the backup on another server, and exited 0. A promotion there undid the erasures of the next seconds.

## Cause

The location changed under the same ID, and only a first copy waited for the owners.

## Fix

Unless the cluster is stopped, a pass copies a namespace only once its head has a revision of the cluster record with the location that the process found at its start (Z1). That also covers a command that was killed after the change.

## Cost

After a change of the location, a new `backup` process waits for each namespace's owner. Before `tierkv upgrade`, it does so [after any change of the record](crashed-cluster-is-not-copied-after-configure.md).

Ending that wait after 30 s was tried and undone. A model tester killed and repeated the command while one owner was cut off, and that owner's later deletes returned in a promotion (0.3/tools-check-1). `repeated_pass_does_not_succeed_before_the_owner_knows_the_new_location` in `tests/simulation/tests/simulation/backups.rs` covers it.
