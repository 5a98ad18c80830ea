# An expired key returned when only its owner restarted with a slow clock

- ID: cluster-4
- State: fixed
- Found by: an independent model tester of the cluster layer
- Test: `expired_key_stays_expired_if_its_restarted_owner_reaches_no_witness` in `crates/tierkv-cluster/tests/cluster/expiry.rs`

## Symptom

A read saw a key expire. Its owner restarted 750 ms slow, missed its witnesses' replies, and served the key.

## Cause

Without the witnesses' clocks, a successor waited only `max_clock_skew`. Validation tolerates larger errors than that.

## Fix

An owner publishes any time that is over `max_clock_skew` + 1.5 s ahead of the store's. The successor waits until its own time has passed that limit, unless a quorum of running witnesses answers meanwhile.
A fixed wait for the worst case, 6.5 s, failed the cold-start scenario. Disputing the interval instead was rejected, because it refuses the `EXPIRE` behind an accepted write.

## Cost

After a crash of an owner and too many witnesses, service resumes in about 3 s instead of 0.5 s.
