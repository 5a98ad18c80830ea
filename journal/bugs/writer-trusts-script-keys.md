# A Python writer let a `DEL` pass an earlier script, and skipped a refused script

- ID: 0.3/clients-7
- State: fixed
- Found by: an independent model tester
- Test: the first three tests in `tests/clients/test_package_repeats.py`

## Symptom

A script wrote a key that it did not declare. A later `DEL` of that key ran first, so the key existed after `flush`. If that key was erased, `flush` succeeded, although the write of the declared key was discarded.

## Cause

The write queue took `KEYS` as the complete list of a script's keys.

## Fix

A script counts as a write of its whole slot, both for the order and for the writes that a failure withholds. Its `ErasedError` fails the writer. `execute_batch` promises no order, so it is unchanged.

## Cost

Each script takes one commit of its slot. A stream of scripts stops at an erased key, unless its user has `drop_erased_writes`.
