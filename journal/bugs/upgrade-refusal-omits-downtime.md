# A refusal of `upgrade` omits that its remedy needs all nodes stopped

- ID: 0.3/upgrade-check-3
- State: open; a side effect of the fix of [the blocks that a repair loses](repair-before-upgrade-loses-blocks.md)
- Found by: an independent model tester of the fixes
- Test: none that is dependable yet

## Symptom

After a repair, `upgrade` told the operator to run `verify` and `repair` first. The command that it named, `tierkv repair --end-erase-blocks`, exited 0 and changed nothing.

## Cause

The message omits that the command needs `--apply`, with all nodes stopped.

## Fix

Not tried. With `--apply` and stopped nodes, the remedy works.
