# A timed-out pipeline of `redis.asyncio` keeps running, and restores deleted keys

- ID: 0.3/clients2-3
- State: no fix exists
- Found by: an independent model tester of client libraries
- Test: the expected failure `test_known_bug_asyncio_pipeline_stops_at_its_timeout` in `tests/known_bugs/test_connections.py`

## Symptom

A pipeline of a million `SET`s raised `TimeoutError` after 5 s. The program deleted 50 of its keys, and 10 to 20 returned.

## Cause

The library disconnects with asyncio's `close()`, which first sends its whole buffer, here 60 to 150 MB. The socket stays open meanwhile, and acknowledges replies.

## Fix

None exists in the node: until that buffer is empty, the packets equal those of a healthy client that sends its pipeline before it reads.
Short pipelines, `ONCE` and `ERASE` are safe, and the synchronous client is not affected.
