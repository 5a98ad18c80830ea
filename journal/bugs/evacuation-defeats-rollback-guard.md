# A restored namespace that was refused was later served without a repair

- ID: test-tools-2
- State: fixed
- Found by: an independent model tester of the tools
- Test: `collector_does_not_claim_a_restored_namespace` in `crates/tierkv-cluster/tests/cluster/planted_bugs.rs`

## Symptom

After `erasure_deadline / 32`, a quiet namespace of a restored bucket served an erased value.

## Cause

A stream's collector claimed the ownerless namespace without the rollback guard. Its three swaps raised the sequence past the remembered one.

## Fix

The collector first compares the head with the sequences that its node and the live peers know.

## Cost

One round trip for each evacuation.
