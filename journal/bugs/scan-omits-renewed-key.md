# Cluster-port `SCAN` omitted a key whose TTL renewal was queued

- ID: test-core-3
- State: fixed
- Found by: an independent model tester of the core
- Test: `scan_of_a_former_owner_lists_a_key_whose_renewal_is_queued` in `crates/tierkv-server/tests/server/keyspace.rs`

## Symptom

After a move, the former owner left out a key that existed all the time.

## Cause

It applied the owner's clock to the stored state, without the owner's write queue.

## Fix

See [scan-judges-without-owner.md](scan-judges-without-owner.md).

## Cost

None
