# After many restarts, a replacement forgot that its 0.1.0 predecessor may run, which then served deleted keys

- ID: test-upgrade-2
- State: fixed
- Found by: an independent model tester of upgrades
- Test: `predecessor_that_may_run_stays_on_record_after_a_crash_loop` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`

## Symptom

Nodes of 0.1.0 were cut off from the store and replaced on other machines. The replacements, correctly blocked, restarted 17 times and then took over.
The former processes served keys that the replacements had deleted. The check of `repair --apply` that no process runs also passed.

## Cause

A registration kept only its latest predecessors, and dropped older ones even without a proof of their exit. Raising the limit to 256 only delayed that.

## Fix

If a dropped predecessor may run, the last entry becomes a placeholder with process ID 0 that has not exited. `node forget` clears it.
Dropping exited entries first was rejected: it loses recent proofs, and still fails with more than 256 unproven exits.

## Cost

The exit of a dropped predecessor needs `node forget --former-processes`. The encoding is unchanged. An entry that an earlier release has dropped is not restored.
