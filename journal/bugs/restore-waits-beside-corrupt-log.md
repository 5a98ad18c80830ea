# Beside a corrupt log, a restore waits five minutes before it fails

- ID: 0.3/import-check-6
- State: open
- Found by: an independent model tester, with random damage
- Test: none; only one seed of that tester's random damage showed it on each build

## Symptom

`restore --apply` waited 300 s, and exited 1 with `INDETERMINATE`. Only the node's log named the object. Once that was readable again, a second run was correct. 0.3.0 waits too.

## Cause

Inferred: the owner answers a step of the ingest that fails on permanent damage with `INDETERMINATE`, which the tool repeats until its stall timeout.

## Fix

None was tried. Run `tierkv verify` before a restore.

## Cost

None
