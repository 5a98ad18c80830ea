# A cross-slot `DEL` on the endpoint applied in part

- ID: K24
- State: fixed
- Found by: the project's manual
- Test: `commands_span_slots_and_keep_their_order` in `crates/tierkv-server/tests/server/proxy.rs`

## Symptom

When a node crashed, the reply was `INDETERMINATE`, and 4 of 6 keys were deleted.

## Cause

The endpoint ran deletes slot by slot by default.

## Fix

`DEL`, `UNLINK` and `ERASE` follow the rule of `MSET`: `CROSSSLOT`, unless `split_transactions` is set.

## Cost

Programs that delete keys of several slots in one command need a pipeline, or that setting.
