# Replaced 0.1.0 processes that still ran without the store served deleted keys

- ID: test-cluster-1
- State: fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: `replacement_does_not_revoke_a_witness_that_is_named_only_by_its_node_id` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`

## Symptom

Replacements on other machines took over without any proof of an exit.

## Cause

Release 0.1.0 names witnesses without process IDs, so a replacement's report counted as the witness's revocation.

## Fix

Such a witness counts as superseded while its registration lists a predecessor that may run.

## Cost

A takeover from 0.1.0 reads the registration of each witness, and can need `node forget --former-processes`.
