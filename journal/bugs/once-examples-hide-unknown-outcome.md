# The `ONCE` examples reported a refused repeat as the outcome of the write

- ID: tools-3
- State: fixed
- Found by: an independent model tester of the clients, by reading
- Test: `test_javascript_reports_an_unknown_outcome` and `test_glide_reports_an_unknown_outcome` in `tests/clients/test_once_examples.py`. The Rust example has none

## Symptom

An attempt got `INDETERMINATE`, and its repeat `NOAUTH`, `NOPERM`, `CORRUPT` or `EXPIREDID`. The caller got that error, which means "not applied", and no request ID with which to repeat the write.

## Cause

The functions threw the error of their last attempt. In JavaScript and Rust they also did so at their deadline.

## Fix

Only a reply that is the write's result is final. Any other failure says that the outcome is unknown, and the caller can repeat the call with the same request ID.

## Cost

The Rust function takes the request ID as an argument.
