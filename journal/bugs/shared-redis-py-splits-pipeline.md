# In a rolling restart, a redis-py pipeline's `SET` overtook its `DEL` if threads shared the client

- ID: test-clients-8
- State: fixed
- Found by: an independent model tester of the clients
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

9 of 61,962 deleted keys existed, and no call failed.

## Cause

Another thread updated the slot map in between, so the `SET` went to the former owner and was resent behind the `DEL`.

## Fix

GLIDE's order check now also covers redis-py, in every move. Increments alone do not conflict.

## Cost

For two minutes after a move, cluster-port writes of redis-py take a shared lock, and each redirect a round trip. A redirected write gets `UNAVAILABLE` if any redis-py client wrote its key within 5 s, or over 65,536 keys of that node.
