# `ERASURE` said `complete` while a later value of the key was stored

- ID: test-tools-3, test-core-4
- State: partly fixed
- Found by: two independent model testers
- Test: `receipt_is_pending_until_a_later_deleted_value_is_gone` and the expected failure `receipt_is_pending_until_a_later_expired_value_is_gone` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

An erased key was written again and then deleted or flushed. Its old receipt was `complete` while objects or caches held the later value.

## Cause

The check took the absence of a record for the absence of later versions, but `FLUSHALL` leaves no record, and compaction drops tombstones.

## Fix

The erased time must also have passed the key's delete entries and the last `FLUSHALL`.

A later value that expires, or that `IMPORT` removes, leaves no ledger entry, so that case remains. Such a value is still gone within the deadline. Covering it would need a ledger lookup for every record that compaction drops.

## Cost

`FLUSHALL` makes all earlier receipts `pending` until the next erasure cycle.
