# Cluster-port `SCAN` and `DBSIZE` omitted keys with a stale slot map

- ID: K4
- State: fixed
- Found by: the project's simulation
- Test: `direct_port_scans_and_counts_only_on_a_single_node` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

A client with a map from a cut-off node, or with an old map and new connections, got 8 or 9 of 12 keys without an error.

## Cause

A node guessed the age of the client's map from the age of its connection, and asked only live peers which maps they had sent.

## Fix

A node now relies on the client only if every map that the cluster has ever sent is still current, and every process that could have sent one answers. Otherwise `SCAN` lists all namespaces, and `DBSIZE` fails.
The guesses for redis-py and GLIDE are gone. A longer assumed age was rejected, because an idle client keeps its map for any time.

## Cost

After the first restart or move in a cluster, a cluster-port scan lists each key once per node, and cluster-port `DBSIZE` fails. Tools that scan one node and expect only its keys, such as `valkey-cli --bigkeys`, then need the endpoint.
