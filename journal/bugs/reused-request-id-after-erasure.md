# A request ID that is reused after its reply is erased gets `APPLIED`

- ID: tools-1
- State: fixed
- Found by: a model developer's review
- Test: `reused_request_id_is_an_error_also_after_its_reply_is_erased` in `crates/tierkv-server/tests/server/transactions.rs`

## Symptom

An application reuses an ID for another write, at least a quarter of `erasure_deadline` later. The write does not run, and gets `APPLIED` instead of the error for other arguments. The Python package counts that as success.

## Cause

Erasure removes the digest of the arguments together with the reply.

## Fix

Any record that tells the first arguments from others lets its reader test guesses of them, such as an erased key and its value. A shorter digest does so too, for values with few possibilities.
Erasure promises that no such record remains. So the reply is `EXPIREDID`, an error, whenever the arguments cannot be compared.
The importer never reuses an ID for other rows, so it still skips a transaction whose ID "already ran".

## Cost

A true repeat that late also gets the error, and its sender must check the data.
