# The role `write` restored an erased key by claiming a later batch

- ID: 0.3/stress-2
- State: fixed
- Found by: an independent model tester of access rules
- Test: `import_that_claims_to_include_the_erase_ends_no_block` in `crates/tierkv-server/tests/server/erase_blocks.rs`, with the planted bug `claimed_batch_passes_block`

## Symptom

`IMPORT key time BATCH n BRANCH id STRING value` stored a value under a blocked key, without the admin role or an audit line.

## Cause

An export that includes an `ERASE` has only later rows, so its rows pass that entry (L10). Every writer can read the branch IDs, and so claim to be such an export.

## Fix

While the entry blocks writes, it drops the row whatever batch the command names. Refusing future batches would not do: the head's batch works too. After the block, the same user may write the key anyway.

`--bulk` still trusts the batch. It needs write access to the bucket, which includes the manifests. An entry that a repair has dropped [was a further bug](writer-imports-past-lost-erasure.md).

## Cost

A row that an admin has restored with `--restore-erased`, and then exported, is dropped by an import without that flag until the block ends.
