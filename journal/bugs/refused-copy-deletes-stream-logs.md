# While it refused an old copy, the cluster deleted the logs of acknowledged writes

- ID: 0.3/heads-3
- State: fixed
- Found by: an independent model tester of manifest heads
- Test: `cluster_that_refuses_an_old_copy_keeps_the_logs_of_its_streams` in `crates/tierkv-cluster/tests/cluster/rollback.rs`; `CollectTrustsOldCopy` in the model `streams`

## Symptom

A copy from before the last restart was put back under running nodes, which refused it. When the newer objects were restored 70 s later, every namespace stayed blocked. After `--accept-rollback`, 100 of 100 keys had an older value.

## Cause

The collection of a sealed stream read the heads without the rollback guard. An old head does not name the stream, so its namespace counted as finished.

## Fix

An attachment's number is the sequence of the manifest that opened it. A namespace now counts as finished only if both its manifests have reached the number in the stream's entry, or in a following log (C7).
That needs no peer and no cache disk. If a following log is unreadable, every head must pass the rollback guard instead.

## Cost

The stream keeps its logs until the newer objects are back, or `repair --accept-rollback` has raised the sequences. Nodes of 0.3.0 still delete them.
