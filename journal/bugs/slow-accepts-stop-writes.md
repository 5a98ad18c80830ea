# Writes keep failing on an HTTP store that accepts connections slowly

- ID: K14
- State: open
- Found by: a load test behind a saturated relay
- Test: `test_writes_recover_on_a_store_that_accepts_connections_slowly` in `tests/clients/test_overload.py` (expected to fail)

## Symptom

Three nodes with 480 namespaces use an HTTP store that accepts 50 connections a second, from a queue of 512. Most writes fail, without recovery. HTTPS is unaffected.

The test counts only seconds 12 to 20, so it shows the failures, but not that they last. Only timing shows them, so it may pass.

## Cause

A node opens up to 512 connections at once. A queued connection looks established, so its request keeps a permit until it times out, and the retry joins the same queue.

## Fix

No new fix was tried. [Earlier work](../slow-stores.md#a-store-that-accepts-connections-slowly) stopped needless replacements of the pool. It built no limit on new connections, which would add round trips to a cold fetch.

## Cost

None.
