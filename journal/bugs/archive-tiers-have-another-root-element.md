# `init` could accept Intelligent-Tiering's archive tiers

- ID: 0.3/assumptions-7
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `intelligent_tiering_is_harmful_only_with_an_archive_tier` in `crates/tierkv-s3/tests/s3/lifecycle.rs`

## Symptom

With the root element that Amazon's SDK for Java parses, `init` only warned that the store does not implement the request.

## Cause

The code accepted only the name in the API reference. Which one Amazon S3 sends was not measured.

## Fix

Both names are accepted.

## Cost

None.
