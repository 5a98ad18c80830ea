# The graceful stop of a relay made the writes of two other nodes indeterminate

- ID: 0.3/failover-check-3, 0.3/relay-check-2
- State: fixed
- Found by: an independent model tester of [the relay](broken-peer-path-fails-commands.md)
- Test: `busy_link_leaves_its_relay_once_the_path_works`, `stop_of_a_relay_leaves_no_write_indeterminate` and `watch_on_a_replaced_link_aborts_its_transaction` in `crates/tierkv-server/tests/server/peer_links.rs`

## Symptom

TCP between two nodes failed for 2.5 s. A third node got SIGTERM 10 s later, and all 16 clients that wrote across the healed path got `INDETERMINATE`.

## Cause

A busy link never returned from its relay to the direct path, and a stopping node did not wait for the links that it relayed.

## Fix

The entry node keeps trying the direct path. Once it has a new link, or the relay is draining, new commands leave the relayed link, which closes after its last response.
A stopping node waits for that, at most twice `write_timeout`. Without another relay, later writes are refused as `UNAVAILABLE`.

An earlier attempt relayed only after 4 s of failures, which only made the bug rarer. That delay is removed.
At first one handshake sufficed, so a link kept returning to a path that lost a quarter of its packets, or only the large ones. The new link must now carry 20 echoes of 32 KiB in a row, each without a retransmission timeout.

## Cost

A transaction whose `WATCH` precedes the change of its link aborts. A link leaves its relay 2 to 4 s after the fault. Each relayed link tries a connection every 1.5 s, and its failures keep starting the owner's checks of its own links.
