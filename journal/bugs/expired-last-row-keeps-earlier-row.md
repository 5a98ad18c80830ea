# If a key's last row had expired, an import kept its earlier row

- ID: v-operator-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `last_row_of_a_key_wins_although_it_has_expired` in `crates/tierkv/tests/process/bulk/directories.rs`

## Symptom

A directory held two exports. The keys had no TTL in the first, and an elapsed one in the second. All 100 returned without a TTL, with status 0.

## Cause

An expired row writes nothing. If it removed its key, a restore into a live cluster would remove each key whose TTL was renewed since the export.

## Fix

`--bulk` sorts an expired row like any other, so it replaces the earlier rows of its key, and then omits it.
An import without `--bulk` does not keep its keys. Before its first write, it refuses an export that has an expiring row and follows another source.
The export files of one directory count as one source, so files that another program has merged are not checked against each other.

## Cost

The refusal also applies if the sources share no key. An import without `--bulk` reads every export after its first source once more.
