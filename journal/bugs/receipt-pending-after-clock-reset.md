# After `repair --reset-clock`, earlier receipts stayed `pending`

- ID: test-tools-17
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `receipt_from_the_future_completes_after_a_clock_reset` in `crates/tierkv-admin/tests/admin/clock.rs`

## Symptom

A receipt stayed `pending` for as long as the namespace clock had been ahead.

## Cause

The repair lowers the erased time, but ledger entries keep their future times.

## Fix

The check uses the earlier of an entry's time and a time at which its batch is known to have been visible. Until the future time has passed, a takeover makes such a receipt `pending` again for one cycle.

## Cost

None
