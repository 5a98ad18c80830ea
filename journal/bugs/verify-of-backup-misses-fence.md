# `verify` of a backup missed a corrupt fence, and reported a false rollback

- ID: 0.3/backup-18, 0.3/backup-19
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `verify_reads_the_fence` and `verify_takes_the_log_of_an_unfinished_pass_for_no_rollback` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

With a corrupt `backup/fence`, every delete failed, and `verify` found nothing. During a pass after a restart, it called a healthy backup "restored from an old copy".

## Cause

`verify` read only the manifests' objects and the journal. It took the log of an unfinished pass for that of a later owner.

## Fix

It also reads the fence and the scripts, and searches for no following logs behind a backup's manifest.

## Cost

A lost fence still ends the backup. Nothing creates an open one again, because a promotion may have closed it.
