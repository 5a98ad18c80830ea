# A pooled connection was refused for only one caller's lost watch

- ID: 0.3/connectors-2, 0.3/core-check-3
- State: partly fixed
- Found by: an independent model tester of client libraries
- Test: `pooled_connection_is_refused_for_the_key_of_each_lost_watch` in `crates/tierkv-server/tests/server/lost_watches.rs`; for the open cases, the expected failures `test_known_bug_each_lost_watch_of_one_key_refuses_its_transaction` and `test_known_bug_crash_refuses_the_transaction_of_each_caller_of_a_pool` in `tests/known_bugs/test_transactions.py`

## Symptom

24 threads shared an undeclared redis-py 7 cluster client in a graceful restart. Four got `NOWATCH`, and 20 committed without their watch, which restored deleted keys.

## Cause

One refusal exempted a connection from all earlier losses. The next thread's resend took the same connection from the pool.

## Fix

A connection remembers its refusals for each key.

Two cases stay open, in which only a declared client is safe:

- Callers that watch the same key still share a refusal.
- After the crash of a node that was both entry node and owner, no node knows the watched keys, so each connection is refused only once. Of 24 threads with their own keys, 19 restored a deleted key. A refusal for each key would fail every key's first transaction on each connection for two minutes.

## Cost

More transactions get one `NOWATCH` within 60 s of a lost watch. A connection keeps about 1,024 refusals.
