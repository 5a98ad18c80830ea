# A store outage during a planned move ended cached reads until the store returned

- ID: cluster-6
- State: fixed
- Found by: an independent model tester of the cluster layer
- Test: `cached_reads_continue_if_an_outage_interrupts_planned_moves`, `planned_move_on_a_slow_store_does_not_interrupt_reads` in `crates/tierkv-cluster/tests/cluster/recovery.rs`

## Symptom

The namespaces that were moving had no owner for the whole outage. A slow store also failed reads.

## Cause

The owner fenced itself or released after fixed timeouts, although no successor could activate. The check before a move only read.

## Fix

A move starts, and its timeouts take effect, only after the store answers a PUT. They grow with that PUT's latency. The read-only owner starts no swap, which would find the claim and fence it, and a claimant that is also its witness keeps confirming it until the revocation. Serving after sending a release was rejected: that PUT can apply late.

## Cost

One more PUT and up to one more swap for each move. In format version 1 the revocation precedes the activation, so an outage between them still ends the reads.
