# A key that is erased in format 1 takes writes after `tierkv upgrade`

- ID: 0.3/operator-7
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_erasure_before_the_upgrade_from_format_1_gets_a_block` in `tests/known_bugs/test_upgrades.py`

## Symptom

In the direct upgrade from 0.1.0, a current node erased a key a second before `tierkv upgrade`. The key then took writes, although the upgrade notes promise a block.

## Cause

Format 1 has no ledger entry, from which the upgrade could build the block.

## Fix

Not tried. Repeat those erasures after the upgrade.
