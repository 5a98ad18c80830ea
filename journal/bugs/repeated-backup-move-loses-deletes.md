# Acknowledged deletes return after a repeated move of the backup

- ID: 0.3/tools-check-1
- State: open; a side effect of the 30 s limit in the fix of [deletes that went to the former server](deletes-go-to-former-backup-server.md)
- Found by: an independent model tester of the fixes
- Test: none that is dependable yet

## Symptom

An owner was cut off from the source store for about 40 s. `backup --to-endpoint` waited for it, was killed, and was run again. The second run exited 0 after 30 s. The owner returned, and journaled acknowledged deletes to the former server until it reread the cluster record.
A promotion of the new backup before another pass restored those keys, and reported every acknowledged delete as applied.

## Cause

`start_pass` takes an unchanged location as proof that the owners know it, so `ADOPTION_TIMEOUT` applies to every rerun. An owner does not check the record's revision before it acknowledges a delete.

## Fix

Not tried. After a move, run another pass while all owners reach the store.
