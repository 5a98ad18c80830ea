# `restore` exits 1 for keys that it cannot prove restored, and other limits of the tools

- ID: 0.3/N39, 0.3/N44
- State: open
- Found by: a review of the manual and the journal
- Test: none for the first and the last part; `crates/tierkv-admin/src/restore/row.rs` tests the keys that a restore leaves

## Symptom

None of these loses data or reports a false success:

- A write just after a restore's commit counts as `concurrent`, so beside writers the command rarely exits 0.
- A restore leaves moved, trimmed, renewed and oversized keys, and exits 1.
- The snapshot of a killed `snapshot create` is listed as unusable.
- While GETs are slow, a node can warn that it cannot collect another node's busy commit stream.

## Cause

The check after the commit reads each key's current record, which does not show whether a write preceded the commit. The ledger fits several histories of the keys that are left (K8). A snapshot needs a barrier in every namespace. The collector cannot read a stable pair of manifests that keeps changing, and takes that for an error.

## Fix

Not tried. Changing a key that is left could undo a delete, or remove the only copy of a value, and the missing barriers of a killed command would have a later time. The other two parts can be fixed: by the batch of the commit, and by treating a changing stream as in use.
