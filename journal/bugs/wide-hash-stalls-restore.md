# A wide hash stopped a restore on small nodes

- ID: bulk-20
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `hash_of_a_million_fields_fits_the_buffers_of_a_small_node` in `crates/tierkv/tests/process/bulk/wide_rows.rs`

## Symptom

The row got `OOM` until the import gave up.

## Cause

Millions of arguments in one transaction exceeded the client buffers.

## Fix

`import` sends a row of over 100,000 fields as one encoded hash.

## Cost

The option `ENCODED` of `IMPORT`.
