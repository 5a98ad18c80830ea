# `import s3://` stored bytes that failed the object's checksum

- ID: bulk-13
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `object_that_fails_its_checksum_is_refused` in `crates/tierkv/tests/process/bulk/sources.rs`; `each_algorithm_accepts_only_its_check_value` in `crates/tierkv-bulk/src/import/source_checksum.rs`

## Symptom

A flipped bit became a wrong value, with status 0.

## Cause

The importer only compared two downloads.

## Fix

`import` verifies the CRC, SHA-1 or SHA-256 checksum that an S3 source states.
An ETag is no MD5 under SSE-KMS, and a composite checksum needs the part sizes, so neither is used.

## Cost

One more read of the local copy.
