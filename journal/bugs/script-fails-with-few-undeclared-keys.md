# A script failed with 40 undeclared keys, or with one random one

- ID: 0.3/values-6, 0.3/values-7, 0.3/outside-4
- State: partly fixed
- Found by: an independent model tester
- Test: `undeclared_keys_are_limited_only_in_number` and `each_run_of_a_script_makes_the_same_choices` in `crates/tierkv-server/tests/server/scripts.rs`, and `long_chain_of_cold_keys_ends_in_time_and_its_repeats_continue` and the expected failure `known_bug_writing_script_follows_a_chain_of_cold_keys` in `read_only_scripts.rs`

## Symptom

A sum over the 40 keys that a set names got `ERR the script uses too many keys that it does not declare`. So did nearly every script that used the key of an ID from `SPOP`. The documented limit is about 15,000 keys.

## Cause

Each undeclared key read as absent and forced a new run, and the 32nd was the last. A script that raises on the missing value found one key in each run. A random choice needed another key in each run.

## Fix

The run that will be discarded reads an undeclared key from RAM, so it finds a whole chain of keys. The next run gets them as ordinary inputs, with all checks of expiry and order.
All runs of a request share one random seed, and the results of `TIME` while the clock has the same millisecond.

Keys outside RAM can take one run each. After 32 such runs and 0.5 s, `EVAL` gets `UNAVAILABLE`, and `EVAL_RO` after 1.5 s. Their loads fill the row cache, so a repeat continues where that attempt ended.

**Still open.** Such a script needs several calls. One cannot succeed in general: 100 loads in sequence take all of `write_timeout` at 30 ms each, and the slot's other writes wait meanwhile.

The first attempt at this error was undone (0.3/script-check-3). A write's loads did not fill the row cache then, so each run loaded all earlier keys again, and 30 repeats on 600 cold keys never succeeded.

## Cost

The first run does all of the script's work, also if it used to end early at a missing value.
A client now repeats such an `EVAL`, and each attempt delays the other writes of its slot by 32 loads or 0.5 s. A chain that does not fit the row cache never succeeds.
