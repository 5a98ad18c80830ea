# Plain `repair --apply` made an intact run unreadable for good

- ID: operator-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `failed_read_does_not_widen_the_repair_of_a_run_index` in `crates/tierkv-admin/tests/admin/failed_reads.rs`

## Symptom

With one copy of a run index lost and wrong 404s for the other, the repair reported no loss, and every key of the run returned `CORRUPT`.

## Cause

The apply read the objects again, and recorded whatever failed as damage.

## Fix

The plan holds a bound for each damaged object: its positions, and the length of the filter that must limit them. Before the manifest is written, every range of the result must be within those bounds; otherwise the repair exits with status 1. That also covers a failed read of a filter, which widens a range without changing its slots. A planned rewrite that finds no object fails too.

## Cost

None
