# A script failed with 40 undeclared keys, or with one random one

- ID: 0.3/values-6, 0.3/values-7, 0.3/outside-4
- State: partly fixed
- Found by: an independent model tester
- Test: `undeclared_keys_are_limited_only_in_number` and `each_run_of_a_script_makes_the_same_choices` in `crates/tierkv-server/tests/server/scripts.rs`, and the expected failure `known_bug_writing_script_follows_a_chain_of_cold_keys` in `read_only_scripts.rs`

## Symptom

A sum over the 40 keys that a set names got `ERR the script uses too many keys that it does not declare`. So did nearly every script that used the key of an ID from `SPOP`. The documented limit is about 15,000 keys.

## Cause

Each undeclared key read as absent and forced a new run, and the 32nd was the last. A script that raises on the missing value found one key in each run. A random choice needed another key in each run.

## Fix

The run that will be discarded reads an undeclared key from RAM, so it finds a whole chain of keys. The next run gets them as ordinary inputs, with all checks of expiry and order.
All runs of a request share one random seed, and the results of `TIME` while the clock has the same millisecond.

**Still open.** Keys outside RAM can take one run each, so an `EVAL` that needs over 32 such runs and 0.5 s gets `ERR`. A chain of loads from the store cannot meet `write_timeout`, and its slot waits meanwhile. `EVAL_RO` gets `UNAVAILABLE` after 1.5 s, and its repeat finds the loaded keys in RAM.

Giving `EVAL` that transient error too was tried, and undone (0.3/script-check-3). A write's loads do not fill the row cache, so 30 repeats on 600 cold keys never succeeded, and made the other writes of the slot time out.

## Cost

The first run does all of the script's work, also if it used to end early at a missing value.
