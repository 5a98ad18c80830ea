# After one wait for the rate limit, a slow pipeline can get `UNAVAILABLE`

- ID: 0.3/third-check-1
- State: open
- Found by: an independent model tester
- Test: none yet

## Symptom

A healthy pipeline that `WAIT` or `SCAN` slowed had waited briefly for its rate limit. After 3 s, about half of its `SET`s were refused, beside another writer of their key or a graceful stop of their owner. 0.3.0 has no errors there.

## Cause

[The guard for delayed writes](write-beyond-debt-limit-undoes-later-write.md) lets buffered input become overdue after any such wait, also within the debt limit.

## Fix

None has been tried. The change stays, because the same refusal kept 10 of 10 deletes that were undone without it.
