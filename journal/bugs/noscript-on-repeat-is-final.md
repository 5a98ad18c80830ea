# The Python package took a repeat's `NOSCRIPT` as final, so a script ran twice

- ID: 0.3/clients-17
- State: fixed
- Found by: an independent model tester
- Test: `test_noscript_is_final_only_for_a_first_attempt` in `tests/clients/test_package_repeats.py`

## Symptom

The entry node crashed during the commit of an `EVALSHA`, and the next one lacked the text. The package raised `NoScriptError`, and the program sent `EVAL` with a new ID.

## Cause

Every error that the package did not list counted as the result of the write.

## Fix

On a repeat, only the codes that the manual lists as final are the result. Any other raises `IndeterminateError`.

## Cost

A script's error with its own code also raises `IndeterminateError` if it first arrives in reply to a repeat.
