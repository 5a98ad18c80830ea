# An abandoned write undoes a move, an empty store or a past expiry

- ID: 0.3/history-5, 0.3/stress-4
- State: fixed
- Found by: two independent model testers, and a code review
- Test: `every_command_that_removes_data_starts_a_hold` in `crates/tierkv-server/tests/server/delete_holds.rs`

## Symptom

Behind a proxy, an abandoned `SADD` restored a member that `SMOVE` had removed, although its close arrived within 250 ms. The same held for `LMOVE`, `RPOPLPUSH`, a `*STORE` with an empty result, and a past time in `EXPIRE`, `HEXPIRE`, `GETEX`, `HGETEX` or `SET`.

## Cause

The write gate had its own list of deletes, and took every other command for a store. Only a delete starts the hold of rule A8.

## Fix

One match in `crates/tierkv-commands/src/write_effect.rs` names every command, so a new one does not compile until it is classified. It decides whether a command writes, its kind, and whether its arguments may remove data.
That adds `BITOP`, `HSETEX`, and an `IMPORT` that removes or mirrors. A future expiry does not count, or each `INCR` with `EXPIRE` would be held.

## Cost

These commands now hold an idle connection's write to any of their keys for 250 ms, also to the sources of a `*STORE`. So does an absolute expiry time within the next second.
