# `ZSCAN` did not end while its sorted set kept being replaced

- ID: 0.3/limits-check-6
- State: fixed
- Found by: an independent model tester of the fix for [omitted members](zscan-omits-members-after-rename.md)
- Test: `test_zscan_ends_although_its_set_is_replaced` in `tests/known_bugs/test_scans.py`

## Symptom

After every tenth page, a job renamed a new temporary key to the scanned one. The scan, which needs 40 pages, had not ended after 300.

## Cause

A sorted set's order follows a seed from its first key. A cursor with another seed restarted the scan, because it would otherwise omit members.

## Fix

A cursor with another seed gets the whole set as the last page.

## Cost

That page ignores `COUNT`, and is as large as the reply of `ZRANGE key 0 -1 WITHSCORES`.
