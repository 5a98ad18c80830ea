# Damage to both records of an `ERASE` refuses writes, and its repair ends the block

- State: open
- Found by: a test on real processes

## Symptom

After the loss of a run's first segment, in a namespace with erased keys, 400 of 400 `SET`s in its range got `CORRUPT`. Release 0.2.0 accepted them.
After one flipped bit in that segment and `repair --drop-damaged`, 9 of 200 erased keys were writable.

## Cause

That segment holds the erase index and the ledger entries of its own range. Without both, nothing shows which of those keys were erased. A log also holds both records.

## Fix

None. Restore the object, or drop it and repeat the erasures, as the repair's plan says. A segment that holds only the index would separate the two records in runs.
