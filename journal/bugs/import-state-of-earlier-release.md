# A state file of an earlier release was refused with a misleading cause

- ID: reading-1
- State: fixed
- Found by: a model's review of the version change
- Test: `state_file_of_an_earlier_release_is_refused` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

The message blamed other file contents, options or another cluster.

## Cause

The version was only a part of one digest.

## Fix

`import` names the cause when it refuses the state file of another release.
Resuming was rejected: wide rows are now cut into other chunks.

## Cost

None
