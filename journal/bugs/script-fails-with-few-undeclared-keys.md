# A script failed with 40 undeclared keys, or with one random one

- ID: 0.3/values-6, 0.3/values-7, 0.3/outside-4
- State: fixed
- Found by: an independent model tester
- Test: `undeclared_keys_are_limited_only_in_number` and `each_run_of_a_script_makes_the_same_choices` in `crates/tierkv-server/tests/server/scripts.rs`

## Symptom

A sum over the 40 keys that a set names got `ERR the script uses too many keys that it does not declare`. So did nearly every script that used the key of an ID from `SPOP`. The documented limit is about 15,000 keys.

## Cause

Each undeclared key read as absent and forced a new run, and the 32nd was the last. A script that raises on the missing value found one key in each run. A random choice needed another key in each run.

## Fix

The run that will be discarded reads an undeclared key from RAM, so it finds a whole chain of keys. The next run gets them as ordinary inputs, with all checks of expiry and order.
All runs of a request share one random seed, and the results of `TIME` while the clock has the same millisecond.

Keys outside RAM can still take one run each. After 32 runs and 1.5 s the request gets `UNAVAILABLE` instead of a final error, and its repeat finds the loaded keys cached; for `EVAL` that needs an SSD cache. The limit on the steps of all runs ends such a chain at several hundred keys.

## Cost

The first run does all of the script's work, also if it used to end early at a missing value.
