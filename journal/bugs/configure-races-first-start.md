# `configure` does not wait for the first node of a stopped cluster

- State: fixed
- Found by: reading the code
- Test: `node_adopts_settings_that_changed_before_it_registered` in `crates/tierkv-cluster/tests/cluster/upgrade.rs`

## Symptom

`tierkv configure --erase-prefixes` or `--erase-block` exits 0 while all nodes are stopped and one is starting. That node can use the former value for about 3 s.

## Cause

A node reads the cluster record before it registers. `configure` waits for the manifests only if a node is registered as running.

## Fix

The node reads the record again after it has registered, before it serves. Each side now writes and then reads what the other writes, so at least one sees the other.

## Cost

One read of the record for each start.
