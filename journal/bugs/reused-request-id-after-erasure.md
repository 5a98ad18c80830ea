# A request ID that is reused after its reply is erased gets `APPLIED`

- ID: tools-1
- State: no fix exists
- Found by: a model developer's review
- Test: the expected failure `reused_request_id_is_refused_after_its_reply_is_erased` in `crates/tierkv-engine/tests/engine/requests.rs`

## Symptom

An application reuses an ID for another write, at least a quarter of `erasure_deadline` later. The write does not run, and gets `APPLIED` instead of the error for other arguments. The Python package counts that as success.

## Cause

Erasure removes the digest of the arguments together with the reply.

## Fix

Any record that tells the first arguments from others lets its reader test guesses of them, such as an erased key and its value. A shorter digest does so too, for values with few possibilities.
Erasure promises that no such record remains. An error instead of `APPLIED` would be wrong for every true repeat. IDs from `create_request_id()` are never reused.

## Cost

None
