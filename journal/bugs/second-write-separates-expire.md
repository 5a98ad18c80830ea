# In an outage, the endpoint refused an `EXPIRE` together with the second of two writes

- ID: f-server-7
- State: fixed
- Found by: an independent model tester of the serving fixes
- Test: `refusal_of_a_second_write_does_not_separate_the_first_from_its_expiry` in `crates/tierkv-server/tests/server/expiry_continuations.rs`

## Symptom

`HSET`, `HSET`, `EXPIRE` of one key arrived in two parts. The first write applied, and 30 of 30 rows stayed without a TTL.

## Cause

The second write expired behind the first, and the `EXPIRE` inherited only its refusal.

## Fix

An `EXPIRE` inherits a refusal only if [no earlier write of its key may apply](indirect-expire-waits-too-long.md).

## Cost

None.
