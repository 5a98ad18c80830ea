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

An independent model tester found two regressions in the first version, which `large_replies_do_not_wait_in_the_client_buffers_behind_a_cold_script` and `reads_behind_a_script_that_reads_again_load_together` show:

- The replies waited in the client buffers without credit, so 100 reads of 500 kB got `OOM` (0.3/forward-check-2). One of over 4 KiB is now discarded, and read again at its turn.
- Second reads ran one at a time, so 399 of them took 11 s if the row cache had lost their rows (0.3/forward-check-3). A read now ends its turn once its second read has started.

## Cost

Such a read takes the slower path of a cold read, and can load its row twice. A read of over 64 KiB in RAM still waits for the script, as do transactions and reads behind an unanswered write.
