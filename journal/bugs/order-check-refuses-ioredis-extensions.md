# After a crash, a fifth of ioredis's awaited `ERASE` and `ONCE` commands failed

- ID: z-clients-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

For two minutes after a crash, 23 of 100 `ERASE` commands got `UNAVAILABLE` after an awaited `SET` of their key.

## Cause

ioredis does not know the key of these commands, and sends each to a random node. [Its order check](ioredis-splits-pipeline-after-crash.md) took that for a split pipeline.

## Fix

The check never refuses them. It [still records them](ioredis-write-fails-behind-extension.md), so a resent `SET` cannot undo an `ERASE`.

## Cost

As without the check, a resent `ERASE`, `ONCE` or `IMPORT` can run after a later write of its pipeline. Await these commands.
