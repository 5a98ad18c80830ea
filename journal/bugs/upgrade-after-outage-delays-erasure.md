# Nodes of `6855737` that stop in an outage, and return upgraded, make erasure wait for an operator

- ID: q-tools-6
- State: open
- Found by: an independent model tester of the operator's tools
- Test: the expected failure `known_bug_erasure_needs_no_confirmation_after_an_earlier_release_stops_in_an_outage` in `crates/tierkv-cluster/tests/cluster/lost_registrations.rs`

## Symptom

Three nodes got `SIGTERM` in an outage, and started on the new binary. Receipts stayed `pending`, and `status` asked for `node forget --former-caches` for two of them, although nothing was restored.

## Cause

A registration that lacks a stop looks like [a restored one](erasure-complete-after-lost-registrations.md). The node then checks that each restarted peer still has its disk, whose ID `6855737` did not save.

## Fix

None was built. Trusting an unknown ID would let a receipt say `complete` after a real restore. The command that `status` names ends the wait.

## Cost

None.
