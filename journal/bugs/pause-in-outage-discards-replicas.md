# One pause during an outage discarded replicas until the outage ended

- ID: 0.3/replicas-3
- State: fixed
- Found by: an independent model tester
- Test: `pause_in_an_outage_discards_no_replica` in `crates/tierkv-cluster/tests/cluster/replica_protection.rs`; `tests/known_bugs/test_replicas.py`

## Symptom

While the store was down, one of five nodes paused for 2 s. A third of all namespaces then had no replica. When that node was killed later, all reads of its keys failed.

## Cause

A new subscription replaces a current replica with one that starts only at a flush, which the outage prevents. A failed node also changes the standbys of healthy owners.

## Fix

No replica can replace another in an outage, because it needs a new term. So while the store answers no request of a node, that node changes no role: a standby keeps its subscriptions and does not reconnect, and an owner keeps its term (Y1).
A node that alone has lost the store is exempt.

## Cost

Roles change up to 500 ms later after an outage. A pause that begins before a node has noticed the outage, within its first second, can still end a term.
