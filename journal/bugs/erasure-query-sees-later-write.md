# A pipelined `ERASURE` saw the write behind it

- ID: test-core-6
- State: fixed
- Found by: an independent model tester of the core
- Test: `query_does_not_see_the_write_behind_it_in_a_pipeline` in `crates/tierkv-server/tests/server/erasure.rs`

## Symptom

`ERASURE key receipt; SET key value` answered `NOTERASED` instead of `complete`.

## Cause

The query looked at the key only after it had loaded the ledger entry, and the `SET` committed meanwhile.

## Fix

The query takes the state of the entry and of the key when it starts, as a read does.

## Cost

None
