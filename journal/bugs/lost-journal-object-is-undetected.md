# The deletes of a lost journal object returned without an error

- ID: 0.3/leads-14
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `lost_journal_object_needs_acceptance_and_raises_the_floor` in `crates/tierkv/tests/process/backup/content.rs`; the planted bug `journal_gap_is_ignored`

## Symptom

The backup lost one journal object. `verify` found nothing, `promote` reported every delete, and the keys that the object had erased were readable.

## Cause

Journal objects have random names, and nothing named an earlier one.

## Fix

Each section names the previous stored one of its epoch (Z11). `verify` and `promote` fail on a gap beyond the copy, the latter before it closes the fence. `--accept-lost-deletes` accepts it, and raises the ledger's floor. 0.3.0 ignores the two new fields, and no process rewrites a journal object, so they need no feature.

## Cost

A promotion reads the journal twice. The loss of the last object of an epoch, or of one that 0.3.0 wrote, stays undetected: only a second upload of each delete could reveal the former.
