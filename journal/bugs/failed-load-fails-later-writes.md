# One failed load failed all later transactions on its key

- ID: t-history-1
- State: fixed
- Found by: an independent model tester of request histories
- Test: `failed_load_does_not_fail_the_writes_that_arrive_after_it` in `crates/tierkv-server/tests/server/cold_writes.rs`

## Symptom

After 0.5 s of slow GETs, 18,000 of 18,000 transactions on one shared key and one cold row got the old `UNAVAILABLE`, although the store was healthy.

## Cause

The waiting requests of a slot share each loaded key, also if its load failed. The entry lasted while any request used it, and each request waited for its other key until the next one arrived.

## Fix

A request that finds a failed load starts it again. The earlier requests keep their error, so none waits for two timeouts.

## Cost

None.
