# A cutover omitted an unreadable script, or revived flushed ones

- ID: 0.3/backup-17, 0.3/leads-10
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `cutover_has_exactly_the_scripts_of_the_cluster` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

With corrupt downloads of a script, the cutover exited 0, and `EVALSHA` got `NOSCRIPT`. After one wrong 404 for `lua/generation`, it kept the scripts that `SCRIPT FLUSH` had deleted.

## Cause

A pass skipped an unreadable script silently, and took one 404 for an absent generation.

## Fix

A script that is unreadable in both buckets is reported, and fails a single pass and a cutover. The generation is absent only if listings omit it too. Each process downloads the backup's scripts once, and replaces the damaged ones.

## Cost

Two listings in each pass of a cluster that never ran `SCRIPT FLUSH`.
