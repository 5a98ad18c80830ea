# redis-py 7 lost its `WATCH` in a graceful stop if the application repeated a refused read

- ID: test-scan-4
- State: partly fixed
- Found by: an independent model tester of the fixes
- Test: `redis_py_gets_no_redirect_of_a_watched_slot_until_its_next_watch` in `crates/tierkv-server/tests/server/libraries.rs`; `test_an_undeclared_client_keeps_a_key_deleted` in `tests/clients/test_watches.py`; the expected failure `test_known_bug_repeated_read_keeps_its_watch_if_no_running_node_saw_the_loss` in `tests/known_bugs/test_libraries.py`

## Symptom

`EXEC` restored a deleted key.

## Cause

Only the first redirect of a watched slot was refused.

## Fix

For redis-py, which ends each watch, all of them are. A [declared connection](../lost-watches.md) cannot lose its watch.
On an undeclared one, the transaction is refused for 60 s if a live node saw the loss, and for two minutes after a detected crash. Otherwise it still runs, as on Valkey.

## Cost

After a crash, some transactions of redis-py 7 fail that never had a watch. `tierkv.Client` repeats them. A program with a new cluster client for each job fails for two minutes.
