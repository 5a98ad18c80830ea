# A failover can take up to 4 s, above all just after another node's return

- ID: 0.3/second-failure
- State: open
- Found by: the project's own fault scenario
- Test: the expected failures `known_bug_failover_and_rolling_restart_meet_their_limits*` in `crates/tierkv/tests/check.rs`, which may also pass

## Symptom

In two of three runs of `tierkv check --scenario failover`, a pause or isolation took 2.6 to 4.1 s to fail over. In the run that was examined, each began 3 s after another node had returned, and before that node had its namespaces back. No answer was wrong.

## Cause

Not traced. A node delays its claim of a namespace that it has just lost, and a planned move was in progress. Whether the fixes after 0.3.0 made this more frequent is not known.

## Fix

None yet. A variant of the scenario that waited for convergence between its faults still took up to 2.8 s in one of two runs, on a busy machine. So the upload that [each activation has gained](overwritten-activation-leaves-owner-unrevoked.md) may contribute.
