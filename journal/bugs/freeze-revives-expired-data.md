# After a machine's freeze, expired data was returned and made permanent

- ID: 0.3/cluster-4
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `data_that_expired_during_a_freeze_is_neither_returned_nor_used` in `crates/tierkv-cluster/tests/cluster/expiry.rs`; `IgnoreBootClock` in the model `validated_time`

## Symptom

A machine was frozen for 15 s, with its wall and monotonic clocks. 13 s after their expiry, `GET` returned keys, and `PERSIST` kept them.

## Cause

The validated time was trusted until its next update. Only the boot clock showed the gap, and nothing read it.

## Fix

Each reading of the time also reads the boot clock. A lead of over 1.5 s is added to the monotonic time as an unconfirmed gap, so the interval is disputed until another machine confirms it.

## Cost

One more clock reading for each call.
