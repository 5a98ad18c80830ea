# After a promotion, a member returned that a transaction had deleted

- ID: 0.3/values-2, 0.3/outside-1
- State: fixed
- Found by: an independent model tester
- Test: `journal_has_the_last_change_that_a_transaction_made_to_a_paged_value` in `crates/tierkv/tests/process/journaled_deletes.rs`

## Symptom

A transaction or script changed a paged collection or hash twice, as in `MULTI`, `ZADD`, `ZREM`, `EXEC`. After a promotion before the next pass, its last change was missing.

## Cause

The journal resolved the four forms of a transaction's row by its own match, whose catch-all arm took the preview without its last patch.

## Fix

`Content::copy_result` applies the joined patch to the base, as the batch does, and has no catch-all arm. Journal objects that 0.3.0 has stored stay wrong until a pass replaces them, so run one after the last node is upgraded. An earlier promotion cannot be repaired.

## Cost

None.
