# An export beside a bulk commit was no snapshot

- ID: test-tools-16
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `snapshot_has_no_write_without_the_ingest_before_it` in `crates/tierkv-engine/tests/engine/stored_snapshots.rs`

## Symptom

A file had writes that followed an ingest, but not its rows.

## Cause

An old head's tree was joined with a later tail of the stream.

## Fix

A snapshot from the store is discarded if an ingest or a `FLUSHALL` committed while it was opened.

## Cost

One more read of the head. Export retries; a `SCAN` from the store gets an error.
