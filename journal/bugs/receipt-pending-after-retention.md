# A complete receipt becomes `pending` again if a later value's TTL outlasts `ledger_retention`

- ID: g-tools-2
- State: open
- Found by: an independent model tester of the fixes to erasure
- Test: the expected failure `receipt_stays_complete_once_the_delete_of_a_later_value_has_passed_the_retention` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

An erased key is written again with a TTL above `ledger_retention`, and deleted. After the retention, its receipt is `pending` until that TTL would have ended. No data remains.

## Cause

The [entry for the value's expiry](erasure-complete-with-later-value.md) counts unless a later delete's entry exists, and the retention drops that one.

## Fix

None was built. Ignoring an entry whose time is in the future could give a false `complete` after a clock dispute or `repair --reset-clock`. A flushed tombstone should replace the entry instead.

## Cost

None
