# Nodes that stopped cleanly while the store was down needed an operator after a reboot

- ID: test-cluster-3
- State: fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: `node_that_stopped_cleanly_in_an_outage_needs_no_operator_after_a_reboot` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`

## Symptom

All namespaces were blocked. No release has this bug.

## Cause

The stop was recorded only in the store.

## Fix

A process that has stopped serving also saves its ID in the cache directory, and its successor records that exit.

## Cost

One more state file.
