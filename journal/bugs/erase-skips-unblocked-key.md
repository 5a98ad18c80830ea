# A repeated `tierkv erase` did not block a key again after `TIERKV UNBLOCK`

- ID: 0.3/tools2-8
- State: fixed
- Found by: an independent model tester
- Test: `a_report_succeeds_only_while_every_key_of_the_case_is_erased` in `crates/tierkv/tests/process/erasure_case.rs`

## Symptom

The command reported the key as erased by an earlier run, and exited 0. The key took writes.

## Cause

It skipped each key with a valid receipt, and an unblocked key keeps its receipt.

## Fix

It asks with `ERASURE key receipt BLOCKED`, which answers `NOTERASED` for an unblocked key. A block that has run out is not renewed, because that would restart the receipts of every old case that is repeated.

## Cost

A node of 0.3.0 refuses the option, so the command erases that node's keys again, which restarts their receipts.
