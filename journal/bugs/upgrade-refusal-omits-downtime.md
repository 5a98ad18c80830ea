# A refusal of `upgrade` omits that its remedy needs all nodes stopped

- ID: 0.3/upgrade-check-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `upgrade_is_refused_until_the_blocks_of_dropped_erasures_end` in `crates/tierkv-admin/tests/admin/before_upgrade.rs`

## Symptom

After a repair, `upgrade` told the operator to run `verify` and `repair` first. The command that it named, `tierkv repair --end-erase-blocks`, exited 0 and changed nothing.

## Cause

The message omitted that the command needs `--apply`, with all nodes stopped.

## Fix

The message names the whole command and the stop, and advises `verify` only beside damage.
