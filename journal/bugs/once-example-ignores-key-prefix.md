# With ioredis's `keyPrefix`, the `ONCE` example deleted and erased another key

- ID: 0.3/connectors-10
- State: fixed
- Found by: an independent model tester
- Test: `test_ioredis_with_a_key_prefix_is_refused` in `tests/clients/test_once_examples.py`

## Symptom

`executeOnce` of `ERASE card:1` returned a receipt, and the client still read `card:1`.

## Cause

ioredis knows no key positions of `ONCE`, so the request lacked the prefix.

## Fix

The example refuses a client with `keyPrefix` before it sends anything.

## Cost

None.
