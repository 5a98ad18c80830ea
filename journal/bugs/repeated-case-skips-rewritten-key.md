# A repeated `tierkv erase` skipped keys that had been written again

- ID: 0.3/tools3-2, 0.3/tools3-6
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `repeat_erases_a_key_again_once_its_block_has_ended` in `crates/tierkv/tests/process/erasure_case.rs`; `test_erase_repeats_an_unacknowledged_erasure_of_a_key_with_an_earlier_receipt` in `tests/known_bugs/test_backups.py`

## Symptom

The keys of a case were written again, and the repeated command exited 0:

- Its first repeat had got `INDETERMINATE` while the backup was down. A promotion then returned the keys.
- Their blocks had ended, and the later values had expired. The keys took writes, and a restore returned those values.

## Cause

The command skipped each key whose receipt was `pending`. An unacknowledged `ERASE` makes the former receipt `pending` again, and so does a later version that is gone.

## Fix

The command removes a key's receipt from the case before it erases that key again. `ERASURE ... BLOCKED` also reports a block that `erase_block` has ended.

## Cost

A repeat after the end of a block replaces a `complete` receipt by a `pending` one.
