# A repeated `tierkv erase` skipped keys that had been written again

- ID: 0.3/tools3-2, 0.3/tools3-6, 0.3/import-check-1, 0.3/import-check-2, 0.3/import-check-3, 0.3/mixed-check-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `repeat_erases_a_key_again_only_after_a_later_version` in `crates/tierkv/tests/process/erasure_case.rs`; `erasure_that_the_backup_may_lack_must_be_repeated` and `erasure_must_be_repeated_once_after_a_drop_of_its_key` in `tests/simulation/tests/simulation/backups.rs`; `test_erase_repeats_an_unacknowledged_erasure_of_a_key_with_an_earlier_receipt` in `tests/known_bugs/test_backups.py`

## Symptom

The keys of a case were written again, and the repeated command exited 0:

- Its first repeat had got `INDETERMINATE` while the backup was down. A promotion then returned the keys.
- Their blocks had ended, and the later values had expired. The keys took writes, and a restore returned those values.

## Cause

The command skipped each key whose receipt was `pending`. An unacknowledged `ERASE` makes the former receipt `pending` again, and so does a later version that is gone.

## Fix

The command removes a key's receipt from the case before it erases that key again. `ERASURE ... BLOCKED` also reports a key with a value, a later ledger entry, FLUSHALL or drop (0.3/mixed-check-1), or an `ERASE` that the backup may lack.

The first version reported every ended block instead. A second model tester showed that a daily repeat then never got a complete report (0.3/import-check-1). It also missed another client's unacknowledged `ERASE`, and a version that `--restore-erased` had imported (0.3/import-check-2, 0.3/import-check-3).

## Cost

A repeat also erases a key again after a `DEL` of the absent key, and between a failover and the next pass, which replaces its receipt.
