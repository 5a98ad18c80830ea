# `migrate` records no delete if the key's copy has expired or expires within a second

- ID: test-last-1, test-last-2
- State: open
- Found by: an independent model tester of the fixes
- Test: none

## Symptom

An import of older data restores the deleted key or field. It did in every trial of these cases, and in none with a longer TTL:

- The source runs `DEL` or `HDEL` 900 ms before the key's expiry, also if it renews the TTL just before or afterwards.
- The source runs `PERSIST` and `DEL` while `migrate` is down, and the copy expires before `--resume`.

## Cause

To avoid [false deletes](migration-records-false-deletes.md), `mirror_row` ignores a copy that is absent or about to expire. It then also skips the comparison of fields.

## Fix

None was tried. Applying that filter only if the new row is absent should cover `HDEL`. `DEL` needs the source's event, to tell a delete from an expiry.

## Cost

None
