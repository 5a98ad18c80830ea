# After a crash, GLIDE and ioredis send a transaction without its `WATCH`

- ID: K10, test-damage-1, test-damage-2, t-clients-13
- State: fixed
- Found by: the project's own tests of client libraries
- Test: `test_a_declared_name_keeps_a_key_deleted` and `test_an_undeclared_watch_is_refused_with_its_remedy` in `tests/clients/test_watches.py`; `crates/tierkv-server/tests/server/lost_watches.rs`

## Symptom

A client watches and reads a key, another deletes it, and the first client's node crashes. Its transaction then commits and restores the key.
Both libraries do this on both ports. Without the crash, the transaction aborts.

## Cause

A watch belongs to a connection. The library reconnects silently, and sends `MULTI` and `EXEC` to a process that never saw the `WATCH`.

## Fix

These libraries may watch only on a [declared connection](../lost-watches.md), whose writing `EXEC` needs a watch.

## Cost

A program that uses `WATCH` must set a client name or user, and needs a second client for transactions without a watch.
