# An `INDETERMINATE` write applied after a later bulk import or restore

- ID: 0.3/restore-12
- State: fixed
- Found by: an independent model tester of snapshots, drops and imports
- Test: `step_discards_an_abandoned_write` in `crates/tierkv-engine/tests/engine/waiting_requests.rs`, and `test_bulk_import_fails_or_replaces_an_earlier_write_that_is_still_queued` in `tests/known_bugs/test_import_order.py`

## Symptom

A transaction on 10,000 cold keys got `INDETERMINATE`. A later `import --bulk` or restore exited 0, and the keys had the transaction's values.

## Cause

`BEGIN`, `RESTORE` and `TRACK` waited only for evaluated writes. A waiting one was published above the barrier, and so won.

## Fix

Rule W12, as for [a drop](waiting-write-applies-after-drop.md). Waiting alone is not enough here: I7 and L9 date a write by its publication, so it would still win.

That missed a write which is evaluated before the step arrives, and published after the tool's start, as behind slow PUTs. It cannot count as earlier, because a repeat of its request ID can be acknowledged after the start.
A plain import and a restore report its key, and exit 1. A bulk import would count the row, so the owner now refuses that import (I7), and a rerun succeeds.

## Cost

Each of these steps waits for the cold loads that precede it. A bulk import fails at once if a write has been queued for a third of `write_timeout` when it starts.
