# A restore deleted a rewritten key whose TTL in the snapshot had elapsed

- ID: 0.3/leads-5
- State: fixed
- Found by: an independent model tester who followed the leads of other reports
- Test: `rewritten_data_is_left_after_its_ttl_in_the_snapshot` in `tests/simulation/tests/simulation/restores.rs`

## Symptom

A key or field with a TTL was deleted and written again after a snapshot. Once that TTL had elapsed, a restore removed the new value and exited 0.

## Cause

The restore tested the expiry before the ledger, and took the delete as proof that the current value was an insert.

## Fix

Data that was deleted and written again is `rewritten` and unchanged, whatever its TTL in the snapshot.

## Cost

None
