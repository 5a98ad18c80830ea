# A read waited for the cold script before it, so pipelines of such pairs were late or failed

- ID: 0.3/cache-check-5, 0.3/cache-check-6
- State: fixed
- Found by: an independent model tester
- Test: `reads_between_cold_scripts_load_and_fail_with_them`, `later_reads_are_no_older_than_a_script_that_reads_again` and `later_write_waits_for_a_read_that_reads_again` in `crates/tierkv-server/tests/server/read_only_scripts.rs`; the two tests of cold scripts and reads in `tests/known_bugs/test_outages.py`

## Symptom

A pipeline alternated `EVAL_RO` of a cold key with a read of the same slot. Through another node, 32 to 40 of 160 replies were `UNAVAILABLE` on a healthy store. In an outage, on the owner's endpoint, the last error came after 2.5 s instead of 2 s. Version 0.3.0 fails in both ways too.

## Cause

A script may read any key of its slot, so the next read waited for it (U6), and held back all later commands. The pairs therefore loaded one at a time, and the later ones passed their deadline.

## Fix

A plain read now starts at once, and reads again if an earlier script of its slot has, as a later script does.
The test of the order changed in one expectation: with its planted bug, the final `GET` now goes back in time like the scripts before it.

## Cost

Such a read takes the slower path of a cold read, and its reply waits in the client buffers. So a read of over 64 KiB in RAM still waits for the script, as do transactions and reads behind an unanswered write.
