# A rolling restart fails concurrent calls of a node-redis cluster client

- ID: x-clients-2
- State: open
- Found by: an independent model tester of the clients
- Test: the expected failure `test_slot_map_reload_fails_no_command` in `tests/clients/test_node_redis_reload.py`

## Symptom

When a stopping node hands over its last slots, concurrent commands and transactions fail with `Disconnects client`: 164 of 346,067 in six restarts, with two clients at 2,000 commands/s each.
No wrong value was seen. A client that awaits each call is not affected.

## Cause

After `MOVED`, node-redis 6.4.0 reloads its slot map. `#discover` then destroys the connection to every node that the map omits, which rejects the unanswered commands. It repeats a command only after `MOVED` or `ASK`.
A node sends `SMIGRATED` only when it closes an idle connection, after `shutdown_delay`. A busy client has disconnected by then.

## Fix

None is built. Repeat a read, and send writes with `ONCE`; `executeOnce` in `examples/once/javascript.mjs` repeats after this error.

Two server behaviours were tried with a proxy before real nodes (nine restarts, 3,000 calls/s), and with mock nodes that delay the second of two `MOVED` replies by 300 ms:

| Behaviour | Failed calls, real nodes | Mock nodes |
|---|---|---|
| Unchanged | 168 of 391,844 | Fails |
| `SMIGRATED` before the first `MOVED` of each move | 0 of 403,586 | Fails, because `MOVED` still starts a reload. The client also emits an `error` event, as it did once on real nodes in another run |
| The stopping node stays in its own `CLUSTER SLOTS` reply, with a first range that the next one overrides | 0 of 398,758 | Passes, as does the test above |

The last one is the candidate, for node-redis only. It does not cover a reload from another node, and the client keeps sending keyless commands to the stopping node.
A client that also started 20 `DBSIZE` and 20 `PING` calls per second still had 2,871 such errors in about 68,000 keyed calls, against 11,627 without it; the cause was not traced. `useReplicas` and `SCAN` were not tried with it.

No client setting avoids the error on the mock nodes: `minimizeConnections`, `useReplicas`, `maxCommandRedirections`, `RESP`, `topologyRefreshOnReconnectionAttemptStrategy`, `maintNotifications` and `disableOfflineQueue` were tried.

## Cost

None.
