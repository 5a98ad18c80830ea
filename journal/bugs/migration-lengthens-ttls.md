# `migrate` lengthened TTLs by the transfer time

- ID: u-operator-3
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `slow_reply_lengthens_no_ttl` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`

## Symptom

A copy expired later than its source. If the difference exceeded a second, the expiry in the source was recorded as a delete.

## Cause

A TTL counted from the arrival of its reply, which follows all earlier replies of its pipeline.

## Fix

`TIME` follows each read of TTLs, and they count from when it ran. Only differences of the source's clock are used.

## Cost

One more command for each read, and one more round trip for 500 keys. If the source refuses `TIME`, the arrival still counts.
