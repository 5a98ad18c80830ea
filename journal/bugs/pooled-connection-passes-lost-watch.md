# A pooled connection was refused for only one caller's lost watch

- ID: 0.3/connectors-2, 0.3/core-check-3
- State: partly fixed
- Found by: an independent model tester of client libraries
- Test: `pooled_connection_is_refused_for_the_key_of_each_lost_watch` in `crates/tierkv-server/tests/server/lost_watches.rs`; `test_each_lost_watch_of_one_key_refuses_its_transaction` and, for the open case, the expected failure `test_known_bug_crash_refuses_the_transaction_of_each_caller_of_a_pool` in `tests/known_bugs/test_transactions.py`

## Symptom

24 threads shared an undeclared redis-py 7 cluster client in a graceful restart. Four got `NOWATCH`, and 20 committed without their watch, which restored deleted keys.

## Cause

One refusal exempted a connection from all earlier losses. The next thread's resend took the same connection from the pool.

## Fix

A connection remembers its refusals for each key. Callers that watch the same key shared that refusal, so nodes also count up to 64 losses in a slot, and refuse a connection of that library once for each.

One case stays open, in which only a declared client is safe. After the crash of a node that was both entry node and owner, no node knows the watched keys, so each connection is refused only once. Of 24 threads with their own keys, 19 restored a deleted key. A refusal for each key would fail every key's first transaction on each connection for two minutes.

## Cost

More transactions get `NOWATCH` within 60 s of a lost watch. A connection keeps about 1,024 refusals.
