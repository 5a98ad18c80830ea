# Reads got `CORRUPT` in the churn scenario, although no object was damaged

- ID: churn-2
- State: fixed
- Found by: the churn scenario on three nodes
- Test: `promoted_owner_shares_no_load_with_its_replica` in `crates/tierkv-engine/tests/engine/replicas.rs`

## Symptom

With replica reads, 12 and 8 reads got `CORRUPT` in two of six runs. No node logged damage, `verify` passed, and no answer was wrong.

## Cause

A replica keeps reading its former tree for up to 30 s after a merge, pins no object, and logs no missing one. The scenario's `gc_grace` is 0, so a hedged read could get a 404.
After a promotion, the owner's read of that key joined the replica's load and shared its error, because a merge does not change the version by which loads are shared.
A first directed test missed this: its replica had not received the merge, and a promotion onto an unknown tree does change that version.

## Fix

An owner shares no load with a replica. Ten runs of 120 s at 1,500 reads/s then had no such reply; one of four had before.

## Cost

None.
