# A script fails with 40 undeclared keys, or with one random one

- ID: 0.3/values-6, 0.3/values-7, 0.3/outside-4
- State: open
- Found by: an independent model tester
- Test: the expected failures `test_known_bug_script_can_use_one_random_undeclared_key`, `test_known_bug_script_can_sum_forty_undeclared_keys` in `tests/known_bugs/test_work_limits.py`

## Symptom

A sum over the 40 keys that a set names got `ERR the script uses too many keys that it does not declare`. So did nearly every script that used the key of an ID from `SPOP`. The documented limit is about 15,000 keys.

## Cause

Each undeclared key that is not loaded forces a new run, and the 32nd is the last. A script that raises on the missing value finds one key in each run. A random choice needs another key in each run.

## Fix

Not tried. Declare the keys.
