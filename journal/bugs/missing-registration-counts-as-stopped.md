# Tools took a 404 of a registration for a stopped node

- ID: 0.3/backup-8, 0.3/leads-3, 0.3/leads-16
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `crates/tierkv/tests/process/backup/running_nodes.rs`; `repair_beside_an_owner_loses_no_write_that_its_stream_acknowledges` in `crates/tierkv-admin/tests/admin/running_owner.rs`

## Symptom

While a running node's registration returned 404, a cutover and `repair --apply` succeeded, and the writes that the node acknowledged afterwards were lost. A first pass did not wait for the owners, so a promotion undid their next erasures.

## Cause

The stop check skipped a listed registration that returned 404. The first pass had a check of its own, which skipped damaged ones too.

## Fix

One stop check serves all three. A node counts as running if a listing or an unreleased head names it, until its registration shows the exit. `node forget --exited` accepts a node that only a head names.

A repair also seals the streams of the namespaces that it changes, and fails if one has changed since its plan. So an owner that a wrong `--exited` hides can acknowledge no write that the repair discards.

## Cost

The check reads every head. After the loss of `nodes/`, a repair needs `node forget` for each named node.
