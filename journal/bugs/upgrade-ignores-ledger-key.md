# `upgrade` after `ledger-key` let running nodes use the bucket's key

- ID: bulk-19
- State: fixed
- Found by: an independent model tester of the import tools
- Test: `upgrade_refuses_a_node_that_runs_without_the_ledger_key` in `crates/tierkv-cluster/tests/cluster/upgrade.rs`

## Symptom

The later restart with the right key voided all receipts and entries.

## Cause

Only a starting node compared its key with the cluster record.

## Fix

A registration has its process's key fingerprint, and `upgrade` refuses while a running node has another.

## Cost

One optional field in registrations.
