# Acknowledged deletes return after a repeated move of the backup

- ID: 0.3/tools-check-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `repeated_pass_does_not_succeed_before_the_owner_knows_the_new_location` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

An owner was cut off from the source store for about 40 s. `backup --to-endpoint` waited for it, was killed, and was run again. The second run exited 0 after 30 s. The owner returned, and journaled acknowledged deletes to the former server until it reread the cluster record.
A promotion of the new backup before another pass restored those keys, and reported every acknowledged delete as applied.

## Cause

A pass took an unchanged location as proof that the owners knew it, and ended [its wait for them](deletes-go-to-former-backup-server.md) after 30 s. An owner does not check the record's revision before it acknowledges a delete.

## Fix

That limit is removed.

## Cost

[A crashed cluster cannot be copied](crashed-cluster-is-not-copied-after-configure.md) after a change of the location.
