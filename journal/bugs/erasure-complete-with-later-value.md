# `ERASURE` said `complete` while a later value of the key was stored

- ID: test-tools-3, test-core-4
- State: partly fixed
- Found by: two independent model testers
- Test: `receipt_is_pending_until_a_later_deleted_value_is_gone`, `receipt_is_pending_until_a_later_expired_value_is_gone` and the two tests of bulk imports beside them in `crates/tierkv-engine/tests/engine/ledger.rs`; `crates/tierkv-admin/tests/admin/later_values.rs`, with the expected failure `receipt_is_pending_until_a_value_that_an_earlier_release_flushed_is_gone`

## Symptom

An erased key was written again, and then deleted, flushed or expired. Its old receipt was `complete` while objects or caches held the later value.

## Cause

The check took the absence of a record for the absence of later versions, but `FLUSHALL` leaves no record, and compaction drops tombstones and expired rows.

## Fix

The erased time must also have passed the key's delete entries, the last `FLUSHALL`, and the key's expiry entry.
A flush adds that entry for a row that expires or that `IMPORT` removes, unless the filters in RAM show that its key was never erased. Compaction drops the entry once the erased time has passed it.

A takeover or a repair that turns logs into a run adds the same entries. The owner that verifies a bulk import looks up its empty and expiring rows in the ledger, and commits the entries of erased keys as a second run at the barrier.

The restoration of a log that was recorded as damaged adds them too, by an owner or a repair. An entry's key is a digest under the ledger key, so a repair that rewrites logs refuses to run without `--ledger-key-file` if that key is outside the bucket.

Two kinds of row still get no entry: those that an earlier release stored, and those of a restored log whose entry belongs to a position that an unfinished merge has passed, which is possible in one slot. Such a value is still gone within the deadline.
Nothing marks the runs of an earlier release, and a node of that release drops any mark that a later one adds. A key that is erased or deleted again after the upgrade is not affected.

## Cost

`FLUSHALL` makes all earlier receipts `pending` until the next erasure cycle.
A flush computes a digest and probes the filters for each row with an expiry time. Such a row gets a 48-byte entry if its key was ever deleted, or a filter is not in RAM or matches by chance: 29 of 18,000 other rows in a test.
A bulk import of expiring or empty rows searches the ledger a second time. It is refused if over 1,048,576 of them in one namespace have erased keys.
With a ledger key outside the bucket, `repair --apply` can need `--ledger-key-file`.
