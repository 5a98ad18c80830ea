# `tierkv erase` exited 0 and left keys readable

- ID: 0.3/operator-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `readable_key_is_not_pending_while_its_entry_is_unreadable` in `crates/tierkv-server/tests/server/erasure.rs`

## Symptom

A repeated case during 3 s of 503s reported "20 keys are erased, 20 of them by an earlier run", and all 20 had a value.

## Cause

`ERASURE` answered `pending` if it could not read the key's entry, before it looked at the row. The tool skips pending keys.

## Fix

`ERASURE` returns the read error. The tool repeats the query after `UNAVAILABLE`, and erases the key again after `CORRUPT`. Erasing every key on each run would restart all receipts.

## Cost

In a store outage, a query that is not cached fails instead of answering `pending`.
