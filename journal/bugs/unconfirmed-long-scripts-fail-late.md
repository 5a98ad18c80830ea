# Without witnesses and store, a pipeline with long read-only scripts fails late

- ID: 0.3/core3-2
- State: partly fixed
- Found by: an independent model tester of the core
- Test: `unconfirmed_long_scripts_and_the_reads_behind_them_fail_together` in `crates/tierkv-server/tests/server/read_only_scripts.rs`; `test_unconfirmed_long_scripts_fail_in_time` and the expected failures `test_known_bug_unconfirmed_*` in `tests/known_bugs/test_outages.py`

## Symptom

The store hangs, and the owner's witnesses are paused. A pipeline of a cached key gets `UNAVAILABLE` after 3.1 s instead of 1.6 s if a read or script follows an `EVAL_RO` of over 200,000 steps. Four such pairs take 4.6 s. No answer is wrong.
Version 0.3.0 fails a pipeline of such scripts after 1.5 to 1.8 s, so this is a regression of [running them on the published state](scripts-delay-reads-in-outage.md).

## Cause

A script kept its slot's turn (U6) while it waited for its confirmation. The next request then started a wait of its own, which has no deadline from its arrival.

## Fix

A script ends its turn once its reply is fixed and its watches are checked, as a plain read behind it does. The reply still waits for the confirmation.

After about 5 s without store and witnesses, N pairs of an `EVAL_RO` of any length and a `GET` still fail after N times 1.5 s, as on 0.3.0. Five pipelined watched transactions take 7.5 s, also as on 0.3.0.
Their waits for a confirmation run in sequence. The cause is not traced, and no fix was tried.

## Cost

None.
