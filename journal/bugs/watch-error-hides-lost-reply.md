# redis-py reports a lost reply as `WatchError`, so the manual's recipe applied a transaction twice

- ID: 0.3/clients2-5
- State: fixed
- Found by: an independent model tester
- Test: `test_the_watch_example_debits_once` in `tests/clients/test_lost_replies.py`

## Symptom

A program took a new request ID after `WatchError`, as the manual advised for a conflict. The entry node crashed during the commit, and the debit applied twice.

## Cause

redis-py raises that class both for a nil reply and for a lost connection, and only the message differs. The manual did not say so. The cluster sees two requests with different IDs.

## Fix

`examples/once/redis_py_watch.py` takes a new ID only after a conflict. After a lost reply it asks for the recorded outcome. The manual names the trap and the example.

## Cost

None.
