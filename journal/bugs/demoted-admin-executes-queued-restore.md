# A demoted admin's queued `RESTOREERASED` ran

- ID: 0.3/stress-13
- State: fixed
- Found by: an independent model tester of access rules
- Test: `reload_that_lowers_the_role_aborts_the_open_transaction` in `crates/tierkv-server/tests/server/access_rules.rs`

## Symptom

`MULTI`, `IMPORT ... RESTOREERASED`, a reload that made the user a writer, and `EXEC` restored an erased key.

## Cause

A reload aborted the open transaction only if the prefixes had changed.

## Fix

A change of the role aborts it too.

## Cost

None beyond that abort.
