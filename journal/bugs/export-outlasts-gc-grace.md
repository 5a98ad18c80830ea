# An export that outlasted `gc_grace` failed

- ID: K25
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `export_outlasts_its_snapshots_and_splits_no_slot` in `crates/tierkv/tests/process/bulk/export_faults.rs`

## Symptom

It called a collected object corrupt, after three attempts.

## Cause

Nothing pins a snapshot, and each attempt started the namespace again.

## Fix

If its snapshot is collected, `export` continues in a newer one from the start of the unfinished slot.
A page also reads up to four small segments at once. A pin was rejected: it needs write access, and would delay erasure.

## Cost

Such a file holds several snapshots, but no transaction is split. One slot must still be readable within `gc_grace`.
