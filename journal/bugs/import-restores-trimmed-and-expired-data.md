# The import of the cluster's own export restored trimmed and expired data

- ID: N8, 0.3/export-check-4, 0.3/tools3-4
- State: fixed, except for a value that was written again
- Found by: a review of the manual
- Test: `import_of_own_export_brings_back_nothing_that_was_trimmed_or_has_expired` and `import_undoes_an_overwrite_with_a_ttl_and_keeps_a_drop` in `crates/tierkv/tests/process/bulk/collections.rs`; `row_of_an_own_export_restores_no_data_that_has_expired_or_will` in `crates/tierkv-server/tests/server/import.rs`; the model `ended data`; the expected failure `test_known_bug_import_restores_no_expired_value_of_a_key_that_was_written_again` in `tests/known_bugs/test_imports.py`

## Symptom

After an export, a sliding window was trimmed, and a key got a short TTL and expired. Importing the export brought both back, and exited 0.

## Cause

Trims and TTLs add no ledger entry, and an import consulted only the ledger.

## Fix

For an export of its verified history, the cluster also compares each row with the key's current record (L11). A key that is absent, lacks a part of the row, or has a shorter TTL, is left, and the import exits 1. `--restore-ended-data` restores such data.

At first an absent key counted as deleted, so the import silently omitted the keys that a restore had removed (0.3/export-check-1). Equal elements of a list also counted once (0.3/export-check-2). And only `--undo-flushall` lifted the rule, which also revived dropped tables; beside a drop, the error omitted the keys that were left (0.3/export-check-4).
The rule also missed a namespace that had only bulk imports at its export, and was off for `--bulk` beside another file, which is now refused (0.3/tools3-4). See `export_of_only_bulk_imported_rows_restores_no_expired_key` in `deletes.rs`.

A key, field or member that ended and was then written again looks overwritten, so the import still restores its exported value. Two fixes were tried, and rejected:

- Leaving every key whose value differs from the export. That passed the test, but an import that should undo 100 overwrites restored none, and exited 1. Every such import would need `--restore-ended-data`, which also lifts the rest of the rule.
- An entry for every trim and TTL, as beside a snapshot (K7). With those, 100,000 writes of `SET key 1 PX 60000` stored 8.8 MB of tables instead of 3.8 MB. An export has no expiry, so the entry of each such key would stay for `ledger_retention`, 400 days, instead of a minute.

Other files name no batch of the cluster, so an absent key or member cannot be told from a new one.

## Cost

Such an import reads every row that it replaces, so it is slower, and fails on a damaged row. An overwrite that removed a field or set a shorter TTL is undone only with `--restore-ended-data`. Nodes of 0.3.0 apply the rule only to `--bulk`, and refuse the rows of that option.
