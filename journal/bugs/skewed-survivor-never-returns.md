# A `clock_skewed` survivor never returned

- ID: leads-11
- State: fixed
- Found by: an independent model tester who followed other testers' leads
- Test: `node_whose_clock_was_skewed_takes_over_from_the_last_active_node` in `crates/tierkv-cluster/tests/cluster/recovery.rs`

## Symptom

After the last active node died, no namespace was served, although the clock was corrected.

## Cause

The survivor monitored nobody. The dead node also had no witness, because only active nodes were chosen.

## Fix

The [challenge of an isolated node](sole-survivor-never-takes-over.md) finds the failure. A node without active peers takes skewed or slow ones as witnesses.

## Cost

The last active node's reads wait for a slow witness.
