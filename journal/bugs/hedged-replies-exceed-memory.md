# Hedged reads took a replica to five times its `memory_limit`

- ID: 0.3/replicas-1
- State: fixed
- Found by: an independent model tester
- Test: `tests/known_bugs/test_hedge_memory.py`

## Symptom

64 clients each pipelined one cold read and 63 reads of 1 MiB while the owner paused for 200 ms. A replica of 512 MiB reached over 2 GiB. Large replies alone could cause it too, because late reads are hedged.

## Cause

Up to 64 reads of a hedge ran at once, and each rendered its reply. The credit was checked only when a reply left that buffer.

## Fix

The reads return their rows, which they share with the cache. Each reply is rendered when it is next, and is checked against the credit at once.

## Cost

None.
