# `ERASURE` said `complete` while a later value of the key was stored

- ID: test-tools-3, test-core-4
- State: fixed
- Found by: two independent model testers
- Test: `receipt_is_pending_until_a_later_deleted_value_is_gone`, `receipt_is_pending_until_a_later_expired_value_is_gone` and the two tests of bulk imports beside them in `crates/tierkv-engine/tests/engine/ledger.rs`; `crates/tierkv-admin/tests/admin/later_values.rs`; `restoration_during_a_merge_records_the_expiry_times_that_its_run_cannot_hold` in `crates/tierkv-tree/tests/tree/recorded_logs.rs`

## Symptom

An erased key was written again, and then deleted, flushed or expired. Its old receipt was `complete` while objects or caches held the later value.

## Cause

The check took the absence of a record for the absence of later versions, but `FLUSHALL` leaves no record, and compaction drops tombstones and expired rows.

## Fix

The erased time must also have passed the key's delete entries, the last `FLUSHALL`, and the key's expiry entry.
A flush adds that entry for a row that expires or that `IMPORT` removes, unless the filters in RAM show that its key was never erased. Compaction drops the entry once the erased time has passed it.

A takeover or a repair that turns logs into a run adds the same entries. The owner that verifies a bulk import looks up its empty and expiring rows in the ledger, and commits the entries of erased keys as a second run at the barrier.

The restoration of a log that was recorded as damaged adds them too, by an owner or a repair. An entry's key is a digest under the ledger key, so a repair that rewrites logs refuses to run without `--ledger-key-file` if that key is outside the bucket.

Two kinds of row get no entry: those that an earlier release stored, and those of a restored log whose entry belongs to a position that an unfinished merge has passed, which is possible in one slot.
For them the manifest holds one entry that counts for every key that was erased before. A restoration gives it the latest expiry time of those rows.
`tierkv upgrade` gives it the current time, so receipts stay `pending` for one erasure cycle. That does not cover a row without an entry that expires later, which only such a restoration by 0.2.0 can have stored, since 0.1.0 has no valid receipts.
[Erase blocks](../erase-blocks.md) also prevent most later values.

## Cost

`FLUSHALL`, `tierkv upgrade` and dropped damage make all earlier receipts `pending` until the next erasure cycle.
A flush computes a digest and probes the filters for each row with an expiry time. Such a row gets a 48-byte entry if its key was ever deleted, or a filter is not in RAM or matches by chance: 29 of 18,000 other rows in a test.
A bulk import of expiring or empty rows searches the ledger a second time. It is refused if over 1,048,576 of them in one namespace have erased keys.
With a ledger key outside the bucket, `repair --apply` can need `--ledger-key-file`.
