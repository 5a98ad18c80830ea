# `ERASURE` said `complete` while a later value of the key was stored

- ID: test-tools-3, test-core-4
- State: partly fixed
- Found by: two independent model testers
- Test: `receipt_is_pending_until_a_later_deleted_value_is_gone`, `receipt_is_pending_until_a_later_expired_value_is_gone` and the expected failure `receipt_is_pending_until_a_later_value_that_a_bulk_import_removed_is_gone` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

An erased key was written again, and then deleted, flushed or expired. Its old receipt was `complete` while objects or caches held the later value.

## Cause

The check took the absence of a record for the absence of later versions, but `FLUSHALL` leaves no record, and compaction drops tombstones and expired rows.

## Fix

The erased time must also have passed the key's delete entries, the last `FLUSHALL`, and the key's expiry entry.
A flush adds that entry for a row that expires or that `IMPORT` removes, unless the filters in RAM show that its key was never erased. Compaction drops the entry once the erased time has passed it.

Rows that reach a run without an owner's flush get no such entry: those of a bulk import, and those of logs that a repair, or a takeover with an unreadable log, has flushed. Covering a bulk import would need ledger records in its run, which owners refuse; that was not tried. Such a value is still gone within the deadline.

## Cost

`FLUSHALL` makes all earlier receipts `pending` until the next erasure cycle.
A flush computes a digest and probes the filters for each row with an expiry time. Such a row gets a 48-byte entry if its key was ever deleted, or a filter is not in RAM or matches by chance: 29 of 18,000 other rows in a test.
