# While a crashed node is not forgotten, a rolling restart fails ioredis writes of a shared key

- ID: q-clients-4
- State: fixed
- Found by: an independent model tester of the clients
- Test: `redirected_ioredis_write_succeeds_on_nodes_that_start_long_after_a_crash` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

A rolling restart began 140 s after a crash. A redirected write of a key that another client had just written got `UNAVAILABLE` in 3 of 4 attempts. None was applied.

## Cause

A process that starts beside a failed peer does not know when it failed, so it applies [the order check](ioredis-splits-pipeline-after-crash.md) for two minutes from its own start.

## Fix

None was built. Without that rule, a replacement that starts just after a crash would not check at all, and deleted keys would return. A fix needs the age of a failure in the gossip messages.
Forgetting the crashed node before the restart avoids the errors.

## Cost

None.

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
