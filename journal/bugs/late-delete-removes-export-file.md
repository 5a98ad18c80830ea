# A late DELETE removed a file of a successful export

- ID: 0.3/restore-check-4
- State: fixed
- Found by: an independent model tester who checked the fixes of exports
- Test: `torn_upload_is_replaced_without_a_delete_that_can_apply_late` in `crates/tierkv-bulk/src/export_run.rs`

## Symptom

One upload was torn, and the store applied its DELETE 5 s late. The export exited 0, and its import found a file or the manifest missing.

## Cause

The export deleted the damaged object, and uploaded again under the same name.

## Fix

It overwrites the object with `If-Match`, and then proves the stored bytes.

## Cost

After a damaged upload, the output bucket must support `If-Match`.
