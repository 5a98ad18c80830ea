# `configure` does not wait for the first node of a stopped cluster

- State: open
- Found by: reading the code; not reproduced

## Symptom

`tierkv configure --erase-prefixes` or `--erase-block` exits 0 while all nodes are stopped and one is starting. That node can use the former value for about 3 s.

## Cause

A node reads the cluster record before it registers. `configure` waits for the manifests only if a node is registered as running.

## Fix

None yet; the node could read the record again after it has registered. Let `configure` finish before the first node starts, or repeat it afterwards.
