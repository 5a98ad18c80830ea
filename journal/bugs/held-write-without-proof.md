# A write that waited in the node ran without a proof of its client

- ID: v-core-3
- State: fixed
- Found by: an independent model tester of the core
- Test: `write_that_waited_in_the_node_needs_an_acknowledged_probe` in `crates/tierkv-server/src/connection/network_delay_tests.rs`

## Symptom

With TLS, a `DEL` of a busy connection waited 1.3 s for a broken link or behind `WAIT`. Its client closed, the FIN was lost, and the `DEL` removed a later acknowledged `SET` in 10 of 10 trials.

## Cause

Only idle time before a write required the proof of A7. Idle time after it did not.

## Fix

An overtaken write also needs the proof if its client has sent and acknowledged nothing for 64 ms.
A shorter time would let each delayed acknowledgement require the next proof, and so stall a pipeline on contended keys.

A lost FIN within those 64 ms, or without output to acknowledge, remains a [hidden close](abandoned-write-with-hidden-close.md).

## Cost

With TLS, contended pipelines of `SET` and `WAIT` take 10 to 45% longer, and 50 to 85% at a round trip of 80 ms. With TLS or behind an unacknowledged reply, such a write waits for a round trip, or 40 ms for a delayed acknowledgement.
