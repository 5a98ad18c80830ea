# A lone client that half-closed got false refusals

- ID: server-6
- State: fixed
- Found by: an independent model tester of the server
- Test: `writes_of_a_half_closed_client_do_not_supersede_each_other` in `crates/tierkv-server/tests/server/abandoned_writes.rs`

## Symptom

Of 50,000 `SET`s of distinct keys, about 235 got "a later write to the key ran first".

## Cause

The connection's own evicted entries counted as possible writes of other clients.

## Fix

A bucket also keeps the eviction time without the client whose entries it evicted last.

## Cost

None. The bucket has the same size.
