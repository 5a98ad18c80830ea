# An expired key returned when its owner and witnesses restarted with slower clocks

- ID: K8
- State: fixed
- Found by: the project's own review, and reproduced by an independent model tester
- Test: `expired_key_stays_expired_if_all_nodes_restart_with_slower_clocks` in `crates/tierkv-cluster/tests/cluster/expiry.rs`

## Symptom

With clocks 490 ms fast before a full restart and 490 ms slow after it, a key that had read as nil was served.

## Cause

Without the witnesses' clocks, a successor waited only `max_clock_skew`. Validation tolerates larger errors than that.

## Fix

An owner publishes any time that is over `max_clock_skew` + 1.5 s ahead of the store's. The successor waits until its own time has passed that limit, unless a quorum of running witnesses answers meanwhile.
A fixed wait for the worst case, 6.5 s, failed the cold-start scenario. Disputing the interval instead was rejected, because it refuses the `EXPIRE` behind an accepted write.

## Cost

After a crash of an owner and too many witnesses, service resumes in about 3 s instead of 0.5 s.
