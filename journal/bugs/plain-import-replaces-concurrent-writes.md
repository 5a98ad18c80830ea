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

None was built. A barrier, as `--bulk` uses, shows only that a key was written. It would discard the whole imported row of every key whose counters are in use, and merging into such rows is the purpose of this mode.
Keeping single fields needs a write time for each field, in a new format. Use `--bulk` where concurrent writes must win.

## Cost

None
