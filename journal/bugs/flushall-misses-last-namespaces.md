# Repeats of `FLUSHALL` never reached the last namespaces

- ID: leads-15
- State: fixed
- Found by: an independent model tester that followed earlier leads
- Test: `flush_reaches_many_namespaces_on_a_slow_store` in `crates/tierkv-server/tests/server/flushes.rs`

## Symptom

With 480 namespaces on a slow store, each attempt got `INDETERMINATE` and left the same 96.

## Cause

128 clears ran at a time, in a fixed order, under one deadline.

## Fix

500 clears wait for their commits together, and each attempt starts at a random namespace. Skipping empty namespaces was rejected, because they need the ledger entry too.

## Cost

With thousands of namespaces on a slow store, one attempt can still end `INDETERMINATE`.
