# `ONCE` in a transaction shifts the replies of redis-py, node-redis and GLIDE

- ID: 0.3/clients-3, 0.3/limits-check-4
- State: partly fixed; no fix exists for an undeclared redis-py pipeline without `WATCH`
- Found by: an independent model tester
- Test: the three `once_has_an_element_*` tests, and the expected failure `known_bug_once_has_an_element_for_redis_py_without_a_watch`, in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

With the form that the manual recommends, redis-py and node-redis raised an error for a transaction that had committed. GLIDE converted each result with the type of the previous command.

## Cause

`ONCE` got `QUEUED`, but no element in the reply of `EXEC`.

## Fix

The reply starts with `OK` wherever a program cannot work without it. The entry node adds it, so a request record answers every library.

| Library | Gets the element |
|---|---|
| GLIDE | Always |
| redis-py | If it is declared, or the transaction has a watch |
| node-redis | If a conversion such as that of `ZPOPMIN` or `WITHSCORES` would get the reply of the next command |

Adding it for all clients would shift the results of programs with ioredis, node-redis or the Python package, which work without it.

**Still open.** An undeclared redis-py pipeline without `WATCH` raises after the commit. It sends the same bytes as `execute_transaction` of the released Python package, which uses the application's connections and would return shifted results with the element. So no reply suits both.

## Cost

The reply depends on the name in `CLIENT SETINFO`, and for node-redis on the commands. A program that allowed for the missing element in one of those cases, as with raw `addCommand` calls, must count its results from the end.
