# `migrate` recorded expired and unsupported keys as deleted

- ID: test-endpoint-2
- State: partly fixed
- Found by: an independent model tester of the first fixes
- Test: `mirror_records_no_deletion_of_an_absent_or_expiring_key` and the expected failure `mirrored_deletion_of_an_uncopied_key_drops_the_row_of_an_earlier_source` in `crates/tierkv-server/tests/server/import.rs`

## Symptom

A later import dropped their rows. No release had this bug.

## Cause

Every mirrored row that left its key absent added a ledger entry.

## Fix

`migrate` records a delete only if it removes data that would not expire within a second.

## Cost

Still open: a key that the source deletes before it was ever copied gets no ledger entry, so an import of an older source restores it.
