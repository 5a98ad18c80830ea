# Failover time grew with `gc_grace`

- ID: commit-8
- State: fixed
- Found by: an independent model tester of the write path
- Test: `takeover_skips_retained_logs_and_finds_the_following_one` in `crates/tierkv-engine/tests/engine/retained_logs.rs`

## Symptom

With 90,000 retained logs, a failover took 5 s.

## Cause

A takeover listed every log to find those after the last named one.

## Fix

If a page ends in a name that does not matter, the listing continues with `start-after` behind all such names, for stream logs and for a namespace's own.

## Cost

The store must support `start-after`.
