# `export`, `verify` and the plan of `repair` failed beside a cluster that took writes

- ID: operator-5
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `verify_plan_and_snapshot_succeed_beside_writes` in `crates/tierkv-admin/tests/admin/running_owner.rs`

## Symptom

They exited with "12 listings disagreed".

## Cause

They needed agreeing listings of the logs that follow a manifest, and a running leader adds one with every commit.

## Fix

If that read fails and the stream has a later unsealed head, read-only callers use that head: its leader runs, so it names every acknowledged log. A later sealed head is read with its following logs. Takeovers are unchanged, because a seal advances the head without naming those logs.

## Cost

None
