# In an outage the endpoint took an `HSET` and refused its `EXPIRE`

- ID: history-4, clients-5, test-core-5
- State: fixed
- Found by: two independent model testers
- Test: `outage_does_not_separate_a_write_from_an_expiry_in_a_later_read` and `full_response_does_not_separate_a_write_from_its_expiry` in `crates/tierkv-server/tests/server/expiry_continuations.rs`

## Symptom

Up to 3% of the rows of pipelined pairs never expired.

## Cause

An `EXPIRE` that missed the message of its `HSET` waited 3 s for that response, and was then too old. A full response, the write window and exhausted client buffers could separate the two as well.

## Fix

Rule F6. The entry node marks the `EXPIRE` as a continuation, and its timeouts run from the reply to the `HSET`; its close times stay. If the `HSET` was refused, it gets the same error.
Sending it without waiting was rejected: it could run first. The test also showed that the copies of a full queue's rows exceed twice its limit slightly.

## Cost

In an outage such an `EXPIRE` is answered after up to 1.5 times `write_timeout`. Continuations may fill the queue to 2.5 times its limit instead of 2. Peer links have one new optional field.
