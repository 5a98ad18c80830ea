# A late upload to the backup revives a flushed script

- ID: 0.3/backup-check-6
- State: partly fixed
- Found by: an independent model tester of the fixes after 0.3.0
- Test: `pass_deletes_the_late_upload_of_a_flushed_script` and `promotion_deletes_the_late_upload_of_a_flushed_script` in `tests/simulation/tests/simulation/backups.rs`; `test_last_pass_deletes_the_late_upload_of_a_flushed_script` and the expected failure `test_known_bug_upload_of_a_flushed_script_after_the_promotion_is_deleted` in `tests/known_bugs/test_backups.py`

## Symptom

One PUT of a script to the backup applied 12 s late, after `SCRIPT FLUSH` and a pass. No later pass deleted it, and `EVALSHA` ran it after a cutover. 0.3.0 does the same.

## Cause

`copy_scripts` deleted scripts only while the generations of the two buckets differed. Otherwise it assumed that the source had lost them.

## Fix

After any flush, each pass deletes the scripts that the source lacks, unless their names have the current generation.

The pass also records which scripts are current, and a promotion deletes the others (Z6).

An upload that applies after both the last pass and the promotion still survives. Readers cannot ignore the names of other generations: a script that 0.3.0 loaded has none, and the generation is an ETag, which can differ between the buckets.
Nor can the promotion wait for the upload, whose delay has no bound.

## Cost

If the source loses a script without a generation in its name, and has had a flush before, the backup deletes it too. A promotion can delete scripts that only an unfinished last pass has copied.
