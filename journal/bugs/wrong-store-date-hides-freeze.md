# A briefly wrong date of the store turned the check for a freeze off

- ID: 0.3/cluster-5
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `earlier_wrong_date_of_the_store_does_not_hide_a_freeze` in `crates/tierkv-cluster/tests/cluster/expiry.rs`

## Symptom

The store's clock was 1 h fast for 3 s. 20 s later the node was frozen for 20 s. Writes with `EX 18` were then acknowledged, and had expired 3 s later.

## Cause

The check compares with the store's highest offset of the last 10 minutes, so that a date which alternates fences an owner only once.

## Fix

The boot clock now [reveals the freeze](freeze-revives-expired-data.md), so such a write is refused. The highest offset is also cleared at every gap or step of the node's clocks.

## Cost

Beside a store whose date alternates, each pause of a node can fence its owners once more.
