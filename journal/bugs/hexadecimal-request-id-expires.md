# One hexadecimal request ID of 26 digits in 700 always got `EXPIREDID`

- ID: engine-4
- State: fixed
- Found by: an independent model tester's review
- Test: `hexadecimal_request_id_of_26_digits_never_expires` in `crates/tierkv-server/tests/server/transactions.rs`

## Symptom

`ONCE` refused a new ID such as `01c4f09e77b2a6d3058e1fab92`.

## Cause

It is a valid ULID, with a time in 2018.

## Fix

An ID of only hexadecimal digits has no time. No ULID of the years 2022 to 2038 has that form.

## Cost

None.
