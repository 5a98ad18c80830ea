# A write beyond a transaction's reply limit got `ERR`, but applied

- ID: 0.3/values-8
- State: fixed
- Found by: an independent model tester
- Test: `write_beyond_the_reply_limit_refuses_its_whole_transaction` in `crates/tierkv-server/tests/server/request_records.rs`

## Symptom

After five `GET`s of 10 MiB in one transaction, `LPOP` got `ERR` and removed its element, which no client received.

## Cause

Beyond the limit, the evaluator ran each write and then replaced its reply by an error.

## Fix

A write beyond the limit refuses the whole transaction, before anything is queued. A read there still gets an error of its own.

## Cost

Such a transaction must be split.
