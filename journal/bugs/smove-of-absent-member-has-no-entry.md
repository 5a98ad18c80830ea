# `SMOVE` of an absent member left no ledger entry

- ID: 0.3/restore-8
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `import_keeps_a_member_deleted_that_smove_found_absent` in `crates/tierkv/tests/process/bulk/collections.rs`

## Symptom

A table was dropped, and a client moved a member out of one of its sets. After `import --undo-flushall`, the member was in that set again.

## Cause

`SMOVE` returned early if the set or the member was absent, while L1 requires an entry for absent data too.

## Fix

It records the member's deletion from the source, as `SREM` does. `ZREMRANGEBYLEX` is unchanged, because a range names no absent member.

## Cost

Such an `SMOVE` needs a commit.
