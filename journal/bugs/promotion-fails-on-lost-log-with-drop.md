# `promote --accept-damage` failed if a log was lost and the journal had a drop

- ID: 0.3/tools2-6
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `promotion_applies_a_drop_beside_a_lost_log` in `tests/simulation/tests/simulation/backups/lost_writes.rs`

## Symptom

The command sealed the copies, and then failed with "the log of namespace 0 is corrupt", on every repeat.

## Cause

A drop hides keys only in runs, so the promotion wrote the copy's log again without them, which needs all its records.

## Fix

A damaged log becomes a run that records the damage, before the later records are added.

## Cost

That case needs the ledger key and a correct clock.
