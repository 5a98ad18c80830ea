# A cold start under request caps has late reads and stalled takeovers

- ID: K15
- State: open
- Found by: the cold-start scenario
- Test: `cold_start_finishes_under_a_low_cap_on_log_downloads` in `crates/tierkv-cluster/tests/cluster/throttling.rs` (expected to fail)

## Symptom

On 40 nodes with a cap for each prefix, [a read took 2.09 s](../../docs/performance/fleet.md#scenarios) during the takeovers. The limit is 2 s.
No test shows that: it was seen on separate machines, with a saturated link at the store.

With 220 GETs/s for the logs of 120 namespaces, [few had an owner after 30 s](../store-rate-limits.md#takeovers-under-one-cap). In simulated time, with 12 namespaces, only a much lower cap now stalls takeovers:

| Nodes | Logs | Cap, GETs/s | Namespaces with an owner |
|---|---|---|---|
| 4 | 425 | 22 | All within 20 s |
| 4 | 425 | 8 | All within 50 s |
| 4 | 425 | 3 | 6 after 300 s |
| 1, as in the test | 135 | 1 | None after 300 s |

## Cause

Unknown for the read. A takeover used to start again after 20 s, and [another fix](large-following-log-blocks-takeover.md) moved log downloads outside that limit.
The remaining stall was not diagnosed. Its caps are below the floor of a node's rate limit, which is 4 requests a second.

## Fix

No fix was tried.

## Cost

None.
