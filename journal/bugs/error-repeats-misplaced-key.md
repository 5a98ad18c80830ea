# An error text could hold a key

- ID: server-13
- State: fixed
- Found by: an independent model tester of the server
- Test: `errors_do_not_repeat_a_misplaced_argument` in `crates/tierkv-server/tests/server/security.rs`

## Symptom

`ONCE k INCR k`, without an ID, got `ERR unknown command` with the key.

## Cause

Errors quoted whatever had the position of a command, subcommand, option or type name.

## Fix

Only a request's first word is quoted.

## Cost

Three error texts are shorter than those of Valkey.
