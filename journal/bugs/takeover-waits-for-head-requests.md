# A failover took 11 s while only the store's HEAD requests hung

- ID: f-cluster-2
- State: fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: `takeover_does_not_wait_for_head_requests` in `crates/tierkv-engine/tests/engine/store_assumptions.rs`

## Symptom

With healthy GETs and PUTs, a failover took 11 s if HEAD requests hung, and 3 s if they got 503.

## Cause

[The check of the claim](minio-ignores-conditional-put.md) waited for all retries of its HEAD requests before it downloaded the manifests instead.

## Fix

The download also starts when a HEAD request has taken 150 ms.

## Cost

Up to nine more GETs for a takeover on a slow store.
