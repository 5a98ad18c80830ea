# A plain import restored the old value of a key that was rewritten and had expired

- ID: stress-4
- State: fixed
- Found by: an independent model tester under stress
- Test: `row_of_a_tracked_import_restores_no_field_that_was_rewritten_and_has_expired` in `crates/tierkv-server/tests/server/import.rs`, `import_restores_no_key_or_field_that_was_rewritten_and_has_expired` in `crates/tierkv/tests/process/bulk/tracking.rs`, and the planted bug `import_ignores_expired_write`

## Symptom

During `tierkv import`, a client wrote a hash or a field with a short TTL. Once that had elapsed, the import stored the old value without a TTL, and exited with status 0. `--bulk` and `migrate` were right.

## Cause

The row of a written key was compared only with the live fields, so it seemed just to add one.

## Fix

A tracked write that leaves a TTL adds a second entry, and a row that finds it is withheld (L9).

| Option | Result |
|---|---|
| Withhold the row if its written key is absent | It misses an expired field, and a key that is written again after its expiry |
| Store the expiry time in the write's entry | Entries are written blindly, so a later write replaces the time |
| Withhold every row of a key that was written with a TTL | A backfill of new fields would fail beside any sliding TTL |
| **One entry for each of three TTL classes** | A later write cannot replace it, and it counts only once the import is old enough |

## Cost

A row loads one to three more entries, all from the block of the first. A TTL below 30 minutes withholds the row even before it elapses.
The node's list of recent writes takes 24 bytes instead of 8 for a key with a TTL below 7 days. The effect on speed is not measured.
