# `repair --drop-damaged` emptied an intact namespace, and then failed

- ID: test-restore-9
- State: fixed
- Found by: an independent model tester of the fixes to repair and restore
- Test: `repair_gives_nothing_up_while_all_downloads_of_an_object_are_damaged` in `crates/tierkv-admin/tests/admin/failed_reads.rs`

## Symptom

While every download of its manifests had the same flipped bit, the repair replaced a namespace by an empty one.

## Cause

Only the read-back after the first manifest upload showed that the downloads were at fault.

## Fix

Before it changes anything, the repair uploads, downloads and deletes an object beside each corrupt one that it gives up. A fault that affects only the one object still equals stored damage.

## Cost

Three requests for each such object.
