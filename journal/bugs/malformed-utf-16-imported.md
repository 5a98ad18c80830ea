# Malformed UTF-16 was imported with replacement characters

- ID: test-tools-10
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `malformed_utf_16_is_refused` in `crates/tierkv/tests/process/bulk/text_files.rs`

## Symptom

Two keys collided, and a truncated value was stored, with status 0.

## Cause

The decoder is lossy.

## Fix

`import` refuses malformed or truncated UTF-16 before it writes.

## Cost

One more read of a UTF-16 file.
