# After the runbook's deletion of a registration, `ERASURE` said `complete` while a cache held the values

- ID: leads-8
- State: fixed
- Found by: an independent model tester who followed other testers' leads
- Test: `erasure_waits_for_a_stopped_node_whose_registration_is_deleted_or_unusable` in `crates/tierkv-cluster/tests/cluster/erasure.rs`

## Symptom

`node forget` failed, receipts stayed pending, and after a full restart they were wrongly complete.

## Cause

The registration is the only durable record of a stopped node's cache, and no tool could replace an unusable one.

## Fix

`node forget` replaces an unusable registration, with `--keep-cache` by one that still blocks erasure, and the runbook uses that. Running nodes replace the deleted registration of a stopped peer by an empty record within seconds.

## Cost

None
