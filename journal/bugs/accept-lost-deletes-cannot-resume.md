# The advised `--accept-lost-deletes` failed until the state file was deleted

- ID: test-tools-11
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `source_below_one_floor_writes_nothing_until_it_is_accepted` in `crates/tierkv/tests/process/bulk/deletes.rs`

## Symptom

The rerun got an error about a request ID with other arguments.

## Cause

Other namespaces had applied the chunk without the option.

## Fix

`import` checks the source time in every namespace before it writes.

## Cost

A source below one floor is refused even if it has no row there.
