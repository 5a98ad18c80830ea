# The asyncio cluster client of redis-py 7 repeats answered writes

- ID: t-clients-9
- State: no fix exists
- Found by: an independent model tester of the clients
- Test: `test_asyncio_pipeline_repeats_no_answered_write` in `tests/clients/test_call_order.py`; `test_the_asyncio_cluster_client_of_redis_py_7_repeats_an_answered_write` in `tests/clients/test_client_limits.py`, with the same result on one Valkey; the expected failure `test_known_bug_asyncio_cluster_client_repeats_no_answered_write` in `tests/known_bugs/test_libraries.py`

## Symptom

A pipeline had `HSET` and `DEL` of one key, and a `GET` for a node that had stopped. It returned no error, and the key existed.

## Cause

After any error, version 7.4.1 resends each command whose result is false in Python, such as the 0 of an `HSET` that adds no field. It does not resend the `DEL`.

## Fix

The owner has answered both commands, and then receives the same bytes as from a program that writes the key again. No node can refuse one and accept the other. Version 8.2.1 and the endpoint are unaffected.
On the shard port, only a lost connection to the entry node still causes it, as on one Valkey.

## Cost

None
