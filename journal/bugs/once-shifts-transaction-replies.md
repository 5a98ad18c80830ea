# `ONCE` in a transaction shifts the replies of redis-py and GLIDE

- ID: 0.3/clients-3
- State: fixed for GLIDE and declared redis-py
- Found by: an independent model tester
- Test: `once_has_an_element_only_for_the_libraries_that_need_one` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

With the form that the manual recommends, redis-py raised an error for a transaction that had committed. GLIDE converted each result with the type of the previous command.

## Cause

`ONCE` got `QUEUED`, but no element in the reply of `EXEC`.

## Fix

For GLIDE, and for redis-py on a connection that is declared to watch, the reply starts with `OK`. The entry node adds it, so a request record answers every library.

Adding it for all clients would shift the results of programs with ioredis, node-redis or the Python package, which work without it.

**Still open** (0.3/limits-check-4). node-redis converts each element by its index, so a command that returns a collection raises `TypeError` after the commit. Undeclared redis-py still raises too; the node cannot tell it from the Python package.
`known_bug_once_has_an_element_for_node_redis` is expected to fail. No fix was tried, because programs with scalar replies work today.

## Cost

The reply depends on the name in `CLIENT SETINFO`. A GLIDE program that allowed for the missing element must skip the new one.
