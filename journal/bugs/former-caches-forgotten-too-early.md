# `node forget --former-caches` succeeded before the replacement had registered

- ID: 0.3/operator-8
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `former_caches_are_forgotten_only_once_the_replacement_has_registered` in `crates/tierkv/tests/process/repair.rs`

## Symptom

A script started a node on a new disk, and ran the command at once. That said "Erasure no longer waits", and receipts stayed `pending`.

## Cause

The command found nothing to clear, and the new process recorded the former directory afterwards.

## Fix

With nothing to clear, the command fails unless the registered process answers a ping. A challenge was rejected, because it would shorten the read lease of a node that is only cut off.

## Cost

A repeat of the command fails while the node is stopped or unreachable.
