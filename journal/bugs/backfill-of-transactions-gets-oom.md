# A backfill of small transactions gets `OOM` instead of being slowed

- ID: 0.3/last-check-4
- State: open
- Found by: an independent model tester
- Test: none, because only timing shows it

## Symptom

24 clients pipelined transactions of one 20 KB value to nodes of 512 MiB, and 7% were refused with `OOM`.

## Cause

Since [the limit on open transactions](open-transactions-exceed-memory-limit.md), one above 4 KiB is refused while the client buffers are full, and such pipelines fill them.

## Fix

None yet. Only a transaction whose `EXEC` has not arrived needs that limit.
