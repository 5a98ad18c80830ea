# A transaction with a script that declares no key aborts every node

- ID: 0.3/values-3, 0.3/stress-1
- State: fixed
- Found by: two independent model testers, and a code review
- Test: `crates/tierkv-server/tests/server/keyless_scripts.rs`

## Symptom

`MULTI`, `GET k`, `EVAL "return 1" 0`, `EXEC` aborted the owner of `k`. The entry node then sent the transaction to each next owner, until no node was left. `WATCH k` had the same effect as the `GET`.

## Cause

The script made the transaction a write, but gave it no written key. The write gate expected one. The entry node judged by the written keys, so it forwarded the transaction as a read, which it may repeat.

## Fix

One function, `Script::get_write_kind`, decides whether a transaction writes: for the gate, for forwarding and for `NOWATCH`. The gate gets the slot instead of deriving it from a key.

Removing only the panic would have let the script apply twice after a lost link. An entry node of 0.3.0 still forwards such a transaction as a read, so the owner refuses any write that arrives as one.

## Cost

A declared client needs a `WATCH` for a transaction with an `EVAL` without keys, as for every other write. `EVAL_RO` needs none.
During a rolling upgrade, the transaction gets `ERR` through an entry node of 0.3.0, and still aborts an owner of 0.3.0.
