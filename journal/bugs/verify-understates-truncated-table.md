# For a truncated table, `verify` and the plan listed a fraction of what was dropped

- ID: operator-3
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `plan_lists_every_key_that_is_dropped_with_a_truncated_segment` in `crates/tierkv-admin/tests/admin/failed_reads.rs`

## Symptom

`--drop-damaged` removed twelve times as many keys as the listed slots held.

## Cause

`verify` salvaged intact blocks from the whole object. The tree's reader gives up a whole damaged partition if its index is lost too, and joins the damaged blocks of one read.

## Fix

`verify` reports what the reader loses: for each partition, the span of its damaged blocks, or all of it without an index. The repair [fails if it would lose more](plain-repair-loses-intact-run.md). Salvaging in the reader was rejected, because compaction shares it.

## Cost

None
