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

None keeps the other promises. In format 1, a node of 0.1.0 may take the namespace at any time:

- It stores an `ERASE` as a plain tombstone, which a merge discards. So whatever this release records, the upgrade cannot know all erased keys.
- It cannot read a ledger record, so this release must write none.
- Refusing `ERASE` until the upgrade would stop erasure in a rolling upgrade. Counting all keys as possibly erased (B7) would refuse every new key for `erase_block`.

`tierkv upgrade` from format 1 now tells the operator to erase those keys again.
