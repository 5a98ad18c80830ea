# An import without `--bulk` replaces writes that are acknowledged while it runs

- ID: tools-2
- State: open
- Found by: a model developer's review
- Test: the expected failure `write_while_a_plain_import_copies_its_input_wins` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

A client sets a field after the command has started. The import then writes its older value, and exits with status 0. Deletes are not affected.

## Cause

Each row is an ordinary write, which is linearizable but can come at any time during the command. Rows store no write time.

## Fix

One was built and rejected: each node remembered every key that a client had written, without a memory limit, and `IMPORT` skipped those rows.
An import then refreshed one field of 20,300 hashes on three nodes, while clients set that field in 300 and incremented another field in 4,440. It ran once in each case.

| | Writes replaced, of 300 | Rows with a counter that kept their old field, of 4,440 |
|---|---|---|
| No fault | 0 | 4,440 |
| One node killed | 103 | 2,903 |

So the rule withholds fresh values from exactly the keys that are in use, and merging into such rows is the purpose of this mode. A barrier, as `--bulk` uses, would survive the kill, but also knows only keys.
Keeping single fields through failovers needs a durable write time for each field, in a new format, which was not built. Use `--bulk` where concurrent writes must win.

## Cost

None
