# The application's own repeat took `NOSCRIPT` as final, so a script ran twice

- ID: 0.3/clients2-1
- State: fixed
- Found by: an independent model tester
- Test: `test_noscript_is_not_final_with_the_request_id_of_the_caller` in `tests/clients/test_package_repeats.py`

## Symptom

The entry node crashed during the commit of an `EVALSHA`. The program repeated the call with `error.request_id` on a node that lacked the text, got `NoScriptError`, and fell back to `EVAL` with a new ID. The debit applied twice.

## Cause

Only a second attempt [within one call](noscript-on-repeat-is-final.md) counted as a repeat.

## Fix

Every call with the caller's own request ID counts as one, if a node refuses it.

The first version also made a script's own error code an unknown outcome, and treated a `submit` without an ID as a repeat (0.3/cache-check-1, 0.3/cache-check-2).

## Cost

With such an ID, also a true first attempt raises `IndeterminateError` for `NOSCRIPT`, `NOPERM` or a failed login. The refusal is its `__cause__`.
