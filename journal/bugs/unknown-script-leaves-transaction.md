# A discarded ioredis transaction applied its script alone

- ID: 0.3/connectors-1
- State: fixed
- Found by: an independent model tester of client libraries
- Test: `unknown_script_in_a_transaction_fails_only_its_exec` in `crates/tierkv-server/tests/server/stored_scripts.rs`

## Symptom

After `SCRIPT FLUSH` or the eviction of a script, a transaction got `EXECABORT`, but its script had run, and without its `WATCH`. A deleted key returned.

## Cause

A queued `EVALSHA` got `NOSCRIPT` at once, where Valkey answers `QUEUED`. ioredis answers that error by sending the script again, on its own.

## Fix

The command gets `QUEUED`, and `EXEC` gets the error. Nothing applies.

At first `EXEC` got `EXECABORT`. Another model tester showed that the Python package then repeated the transaction for 30 s, instead of raising `NoScriptError` (core-check-2).

## Cost

ioredis believes that the node still has the script, as it does on Valkey, so such transactions fail until it runs the script outside one, or reconnects.
