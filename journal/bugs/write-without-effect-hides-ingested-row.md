# A write that only found its key expired made a bulk import discard that row

- ID: test-core-1
- State: fixed
- Found by: an independent model tester of the core
- Test: `write_that_only_finds_its_key_expired_does_not_hide_an_ingested_row` in `crates/tierkv-engine/tests/engine/clears.rs`

## Symptom

During `import --bulk`, a `GETEX` or `EXPIRE` of an expired key changed nothing, yet the key kept its old state, and the import reported the row as imported.

## Cause

The write stored the key's record without its expired data, in order to publish the clock. That record was above the ingest's barrier, so it won.

## Fix

The same as for [the missed expiry of a watched key](exec-misses-expiry-of-watched-key.md): the write stores no record of the key.

## Cost

None
