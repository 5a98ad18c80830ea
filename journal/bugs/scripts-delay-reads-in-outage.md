# In an outage, read-only scripts fail on cached keys, and delay other reads

- ID: 0.3/history-7, 0.3/history-8, 0.3/history-9
- State: open
- Found by: an independent model tester
- Test: the expected failures `test_known_bug_later_read_only_scripts_do_not_delay_a_cold_read`, `test_known_bug_read_only_script_reads_a_cached_key_with_a_queued_write`, `test_known_bug_fetches_of_one_script_do_not_delay_a_cold_read` in `tests/known_bugs/test_outages.py`

## Symptom

While the store hung:

- `EVAL_RO` of a cached key got `UNAVAILABLE` if any client's write of that key was queued. `GET` succeeded.
- Four such scripts delayed the error of an earlier cold `GET` in their pipeline from 1.5 s to 12 s.
- Four `EVALSHA_RO` of a script that the entry node had not fetched delayed it to 6 s.

## Cause

`EVAL_RO` runs in the write queue, with `write_timeout` from its own start, and the plain reads of its batch wait for it. Each call repeats a failed fetch of the script with a new timeout.

## Fix

Not tried.
