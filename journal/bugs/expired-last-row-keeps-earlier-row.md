# If a key's last row has expired, an import keeps its earlier row

- ID: v-operator-4
- State: open
- Found by: an independent model tester of the operator's tools
- Test: the expected failure `last_row_of_a_key_wins_although_it_has_expired` in `crates/tierkv/tests/process/bulk/directories.rs`

## Symptom

A directory held two exports. The keys had no TTL in the first, and an elapsed one in the second. All 100 returned without a TTL, with status 0.

## Cause

An expired row writes nothing.

## Fix

None was built. If an expired row removed its key, a restore into a live cluster would remove each key whose TTL was renewed since the export.
An exact fix removes only what the same import wrote, and neither the importer nor a node keeps those keys. Import only the newest export.

## Cost

None
