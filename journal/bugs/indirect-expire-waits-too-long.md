# In an outage, the endpoint refused an `EXPIRE` that did not directly follow its write

- ID: engine-7
- State: fixed
- Found by: an independent model tester of the serving fixes, and a model developer's review
- Test: `outage_leaves_no_row_of_a_pipeline_without_its_expiry`, `outage_does_not_separate_an_mset_from_the_expiry_of_each_key` and `refusal_of_a_write_does_not_separate_an_acknowledged_one_from_its_expiry` in `crates/tierkv-server/tests/server/expiry_continuations.rs`

## Symptom

A pipeline arrived in two parts. Its `HSET` applied and its `EXPIRE` got `UNAVAILABLE`, so the row stayed without a TTL. It took an `HDEL`, a write of another key, a transaction or four `HEXPIRE`s between the two.
The cluster port took all of them.

## Cause

The entry node sends a slot's next commands only after the replies to the earlier ones, which takes all of `write_timeout` in an outage. Only an expiry command directly behind its write was exempt from that wait.

## Fix

When a write is answered and may apply, every waiting expiry command for one of its keys gets half of `write_timeout` from then. The owner admits it as on the cluster port.
An expiry command inherits the refusal of the write before it only if none of the consecutive writes to that key may apply.
All three tests fail with the fix reverted.

## Cost

Such a command gets `INDETERMINATE` after 4.5 s instead of `UNAVAILABLE` after 3 s. If its slot then has no owner for 2 s, it still fails, as after a crash.
