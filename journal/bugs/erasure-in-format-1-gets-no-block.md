# A key that is erased in format 1 takes writes after `tierkv upgrade`

- ID: 0.3/operator-7
- State: fixed; no fix exists for the erasures of earlier releases
- Found by: an independent model tester
- Test: `test_acknowledged_erasure_around_the_upgrade_from_format_1_gets_a_block` in `tests/known_bugs/test_upgrades.py`; `upgrade_sets_the_floor_and_ends_unbound_receipts` in `crates/tierkv-engine/tests/engine/ledger.rs`

## Symptom

In the direct upgrade from 0.1.0, a current node erased a key a second before `tierkv upgrade`. The key then took writes, although the upgrade notes promise a block.

## Cause

Format 1 has no ledger entry, from which the upgrade could build the block.

## Fix

An owner refuses `ERASE` until its namespace has a ledger, and applies no part of the request. It cannot record the erasure earlier, because a node of 0.1.0 may take the namespace at any time, and cannot read a ledger record.

Earlier releases stored an `ERASE` in format 1 as a plain tombstone, which a merge discards, so the upgrade cannot know those keys. Counting all keys as possibly erased (B7) would refuse every new key for `erase_block`. `tierkv upgrade` tells the operator to erase them again.

## Cost

In the direct upgrade from 0.1.0, `ERASE` fails from the first restart until `tierkv upgrade`. `DEL` works, and stores the same tombstone as that `ERASE` did.
