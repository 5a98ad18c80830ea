# `migrate` failed without a cause if its URL had `protocol=3`

- ID: 0.3/outside-8
- State: fixed
- Found by: an independent model tester who used the product from outside
- Test: `test_migration_accepts_a_resp3_url` in `tests/known_bugs/test_imports.py`

## Symptom

After about 30 s, the command failed with "Resource temporarily unavailable".

## Cause

It kept the URL's protocol, while its change feed expects RESP2.

## Fix

It always connects to the source with RESP2.

## Cost

None
