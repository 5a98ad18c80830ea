# A sole survivor never declared two dead nodes failed

- ID: cluster-5
- State: fixed
- Found by: an independent model tester of the cluster layer
- Test: `sole_survivor_takes_over_from_a_zone_that_is_dead_or_cut_off`, `sole_survivor_serves_everything_after_its_own_restart` in `crates/tierkv-cluster/tests/cluster/recovery.rs`

## Symptom

Two thirds of the namespaces stayed unserved, although the survivor could have revoked their owners.

## Cause

Each dead node was the other's only prober.

## Fix

An isolated node challenges its peers through their registrations, and declares the silent ones failed. That starts a claim, and is no evidence of revocation.

## Cost

Such a failover takes about 5 s. An isolated node causes two PUTs for each peer about every 8 s.
