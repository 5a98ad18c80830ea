# A backup that moved to another server left a copy that no erasure reached

- ID: 0.3/backup-check-2, 0.3/journal-check-2
- State: fixed
- Found by: an independent model tester of the fixes after 0.3.0
- Test: `backup_moves_to_another_server_only_once_its_former_objects_are_destroyed` in `crates/tierkv/tests/process/backup/sources.rs`

## Symptom

The backup's objects were copied to another server, and `backup` ran with the new `--to-endpoint`. A later receipt was `complete` while the former server held the value, and that copy could be promoted without the later deletes.

## Cause

`register_backup` replaced the location, and nothing remembered the former one.

## Fix

The command refuses a new endpoint while the former one is another server that has namespaces (Z10). If that does not answer, it needs `--destroyed`. Otherwise it deletes the fence and the journal there, to which nodes may have uploaded during the destruction (0.3/journal-check-2).
Listing the former server as a former bucket would need a new stored format, because both have one URL and ID.

## Cost

The former objects must be destroyed before the first pass to the new server, so deletes get `INDETERMINATE` between the two. Versions of deleted objects are not checked.
