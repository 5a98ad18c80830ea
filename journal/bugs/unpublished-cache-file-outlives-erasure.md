# The cache file of a failed ingest held an erased key after `complete`

- ID: erasure-4
- State: fixed
- Found by: a model developer's review
- Test: `erasure_removes_the_cache_file_of_a_failed_ingest_whose_objects_have_vanished` in `crates/tierkv-engine/tests/engine/erasure.rs`

## Symptom

An ingest was verified but not committed, and its objects vanished from the store. The owner's SSD kept its rows for as long as it owned the namespace.

## Cause

A purge keeps the segments of the owner's epoch and ingests, which may be about to be published. Only the orphan scan removed those, and only if a listing showed them.

## Fix

The orphan scan also takes the cached segments as candidates.

## Cost

None
