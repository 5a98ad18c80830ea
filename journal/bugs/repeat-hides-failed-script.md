# The repeat of a transaction hid its failed script behind `APPLIED`

- ID: 0.3/clients-6, 0.3/connectors-5
- State: fixed
- Found by: an independent model tester
- Test: `repeat_shows_each_failure_and_no_stored_data` in `crates/tierkv-server/tests/server/request_records.rs`, and `test_the_replay_of_a_transaction_with_a_failed_script_fails_too` in `tests/clients/test_package_repeats.py`

## Symptom

A script in a transaction raised an error, and the reply was lost. The repeat got `APPLIED`, so the Python writer's `flush` succeeded. Any error beside a pop was hidden in the same way, and so was an error that a script returned.

## Cause

If any part of a reply could hold stored data, the record held one `APPLIED` for all of it.

## Fix

If a command failed, the record holds the array, with a marker in place of each value and of each script's error. Otherwise it holds the plain `APPLIED`, which installed packages expect. Records of earlier releases cannot be corrected.

## Cost

None.
