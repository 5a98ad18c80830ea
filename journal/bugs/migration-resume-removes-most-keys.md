# `migrate --resume` removed most keys without `--accept-removals`

- ID: bulk-5
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `resume_is_refused_if_one_source_node_has_lost_its_keys` in `crates/tierkv/tests/process/bulk/migration_guards.rs`

## Symptom

After two of three source shards restarted empty, two thirds of the keys were removed.

## Cause

The guard sampled adjacent slots of one node.

## Fix

`migrate --resume` counts all keys that it would remove, in total and for each source node.
The limits are one half and three quarters. One half for each node refused sources in which half of the keys had been deleted evenly.

## Cost

One more scan of the cluster before a resumed copy.
