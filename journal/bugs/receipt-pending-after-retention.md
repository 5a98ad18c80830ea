# A complete receipt became `pending` again if a later value's TTL outlasted `ledger_retention`

- ID: g-tools-2
- State: fixed
- Found by: an independent model tester of the fixes to erasure
- Test: `receipt_stays_complete_once_the_delete_of_a_later_value_has_passed_the_retention` in `crates/tierkv-engine/tests/engine/ledger.rs`, and `receipt_completes_after_a_reset_of_the_clock_by_which_a_later_value_expired` in `crates/tierkv-admin/tests/admin/later_values.rs`

## Symptom

An erased key is written again with a TTL above `ledger_retention`, and deleted. After the retention, its receipt is `pending` until that TTL would have ended. No data remains. `repair --reset-clock` left such entries in the future too.

## Cause

The [entry for the value's expiry](erasure-complete-with-later-value.md) counts unless a later delete's entry exists, and the retention drops that one.

## Fix

The flush of a delete replaces the entry, and `--reset-clock` lowers the entries of the values that it discards. Ignoring an entry whose time is in the future was rejected: it could give a false `complete` after a clock dispute.
An owner of an earlier release replaces no entry, so a delete that it flushes during an upgrade can still leave one. Deleting the key again removes it.

## Cost

A flush computes a second digest for each deleted key, and adds a 48-byte entry if the filters cannot exclude an earlier one.
