# `import --undo-flushall` undid a drop that followed its start

- ID: 0.3/leads-4
- State: fixed
- Found by: an independent model tester who followed the leads of other reports
- Test: `undo_flushall_undoes_no_drop_or_flushall_after_the_start` in `crates/tierkv/tests/process/bulk/resuming.rs`; `test_import_that_replaces_concurrent_writes_undoes_no_later_drop` in `tests/known_bugs/test_import_order.py`

## Symptom

While an import undid the drop of one table, an operator dropped another that the export also held. Both commands exited 0, and all 200 keys of the second table were back.

## Cause

`IGNOREFLUSH` ignored every drop and `FLUSHALL`, and neither adds the entries of L9.

## Fix

A row with a job ignores only those that precede the job's first batch. A drop has no batch, so it now flushes a filler record while an import is tracked. Comparing times instead would need a margin for clock skew, within which a drop just before the import could not be undone.

A second tester found that this missed a drop or `FLUSHALL` between the start of the process and its first step (restore-check-2). The owner now reports one, and the import fails before its first row; see `undo_flushall_undoes_no_drop_or_flushall_before_its_first_step`.

A drop that already holds a namespace's writes when the process starts counts as earlier.
`--replace-concurrent-writes` had no job, and so only reported a later drop. With `--undo-flushall` it now has one too, whose rows replace later writes by the option `OVERWRITE`.

## Cost

A drop beside a plain import commits and flushes one more batch while writes wait. The two options together need the new release on every node, and make each write add an entry, as other imports do.
