# `repair --apply` said that cleanly stopped nodes had not stopped cleanly

- ID: test-cluster-7
- State: fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: `repair_refuses_a_silent_node_that_has_not_stopped` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`

## Symptom

After a crash with a reboot, the advised restart and clean stop did not end the refusal.

## Cause

The check also covers a node's former processes, which the error did not say.

## Fix

The error names them, and advises only the command that covers both cases.

## Cost

None
