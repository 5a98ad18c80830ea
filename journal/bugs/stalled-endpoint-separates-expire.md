# Under CPU overload, the endpoint took an `HSET` and refused its `EXPIRE`

- ID: t-history-5
- State: fixed
- Found by: an independent model tester of request histories
- Test: `stalled_entry_thread_does_not_separate_a_write_from_its_expiry` in `crates/tierkv-server/tests/server/expiry_continuations.rs`

## Symptom

In outages on overloaded cores, 20 of 9.6 million rows stayed without a TTL. Their `EXPIRE` got `UNAVAILABLE`.

## Cause

A continuation's deadline runs from the reply to its write. But the entry node and the owner refused it for good if their thread had stalled past its original deadline between the two commands. The test shows the entry node's half; the owner's was found by reading.

## Fix

The entry node leaves the decision to the renewed deadline, and sends such a continuation again once its write is answered.

## Cost

None. Like a crash, a stall of 1.5 s after that reply, or of the cluster port between the two commands, can still separate them.
