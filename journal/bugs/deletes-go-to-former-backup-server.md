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

Unless the cluster is stopped, a pass copies a namespace only once its head has the revision of the cluster record that the process found at its start (Z1). That also covers a command that was killed after the change.

## Cost

After a change of the record, a new `backup` process waits for each namespace's owner. Unless it has changed the location itself, that wait ends after 30 s; without that limit, a crashed cluster could not be copied.
