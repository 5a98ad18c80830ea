# A partitioned node closes a connection inside `MULTI`

- ID: 0.3/clients3-2
- State: fixed
- Found by: an independent model tester of client libraries
- Test: `partitioned_entry_node_becomes_unready_and_closes_its_connections` in `crates/tierkv-server/tests/server/proxy.rs`

## Symptom

An entry node lost its peers while ioredis sent a transaction command by command. After the reconnect, the rest of the transaction applied alone.

## Cause

The close that lets a load balancer choose another node took a connection with an open transaction for idle. So did the close after an expired write.

## Fix

A partitioned node closes only a connection without a transaction or a watch. A failed watch does not count, because libraries never end it; a tester found that in the first version. After an expired write, an open transaction delays the close by up to `write_timeout`, as in a drain.

## Cost

A connection with a watch stays on a partitioned node until it ends that watch.
