# After a crash of all nodes, one node's namespaces sometimes returned 4 s late

- ID: cold-start-1
- State: fixed
- Found by: the cold-start scenario, in 1 of 4 runs of CI
- Test: `full_restart_is_not_delayed_by_late_replies_to_the_first_clock_readings` in `crates/tierkv-cluster/tests/cluster/recovery.rs`

## Symptom

Three nodes restarted with empty disks. Two served after 2.8 s, and the third after 6.5 s, so 25 of 627 writes got `UNAVAILABLE`.

## Cause

A starting node pings its peers once for their clocks, with a timeout of 100 ms. They answer only after reading its registration, which can take longer.
Its time then stayed unknown until the next check, 2 s later. A takeover that began meanwhile could not measure
[how far the former owner's time may lead](expired-key-returns-after-full-restart.md), and waited for the maximum of 6.5 s.

## Fix

The first check is repeated every 100 ms until it succeeds. A revocation that began without a validated time computes its wait again once it has one.
The evidence and the wait that it requires are unchanged.

## Cost

None
