# After `FLUSHALL` and a bulk import, rows read as nil, writes destroyed them, and deletes did not stick

- ID: bulk-1
- State: fixed
- Found by: an independent model tester of the import tools
- Test: `rows_that_are_ingested_after_a_clear_stay_readable` in `crates/tierkv-engine/tests/engine/clears.rs`

## Symptom

The first read of an ingested row was right, and every later one returned nil. `DEL` then wrote no tombstone, so the key returned after a restart.

## Cause

A `FLUSHALL` has no log, so the manifest counts its batch as flushed, but the row index does not. A loaded row gets the index's flushed batch, which was below the cleared batch, so the row counted as deleted.

## Fix

The row index takes no loaded data row while its flushed batch is below its cleared batch. Advancing the flushed batch instead was rejected: it would mark earlier unflushed request and ledger records as clean.

## Cost

None, because [an ingest forces that flush](ingested-rows-uncached-after-flushall.md).
