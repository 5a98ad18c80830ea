# A client of database 1 read and replaced the keys of database 0

- ID: 0.3/connectors-8
- State: fixed
- Found by: an independent model tester of client libraries
- Test: `connection_that_selects_another_database_reaches_no_data` in `crates/tierkv-server/tests/server/commands.rs`

## Symptom

ioredis with the URL `redis://host/1` emitted one error event, and then used database 0.

## Cause

It continues after a refused `SELECT`, and the connection stayed usable.

## Fix

After a `SELECT` of another database, commands that use data are refused until `SELECT 0` or `RESET`.
At first a `SELECT` in a discarded transaction had that effect too. `DISCARD` now restores the earlier state.

## Cost

A program that ignored the error of its `SELECT` must name database 0.
