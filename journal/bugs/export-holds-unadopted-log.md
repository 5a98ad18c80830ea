# An export beside a failover held writes that never applied

- ID: x-operator-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `snapshot_omits_a_log_that_is_stored_too_late_for_a_running_takeover` in `crates/tierkv-engine/tests/engine/following_logs.rs`

## Symptom

The store applied a dead node's log upload 4 s late. A slow export included it, and exited with status 0. Its own cluster later refused the export as that of a copy.

## Cause

An export includes the logs that follow the manifest, because the next owner must adopt them. A takeover that has already listed the logs does not.

## Fix

If such logs follow a sealed stream or a claim, the export waits for the next manifest and reads that. After 10 s without one, it counts the takeover as ended and includes them.

## Cost

Such a namespace of a stopped cluster takes 10 s longer. A takeover that stalls for longer between its listing and its activation can still cause the bug.
