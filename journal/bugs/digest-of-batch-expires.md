# `execute_batch` could never run one hexadecimal digest in 7,000

- ID: v-clients-7
- State: fixed
- Found by: an independent model tester of the clients
- Test: `test_a_digest_that_resembles_an_old_uuid_identifies_a_batch` in `tests/clients/test_python_package.py`

## Symptom

With MD5 digests as `request_id`, 15 of 100,000 batches got `EXPIREDID` at their first use.

## Cause

The commands' IDs got hyphens, which made some digests version 7 UUIDs with a past time.

## Fix

An ID without hyphens whose time precedes 2026 gets none. Doing that for all digests was rejected: it would change the IDs of batches that have run, so a replay after an upgrade would apply them twice.

## Cost

A digest that is a valid UUID of 2026 or later still expires. For each year, that is one in 570,000.
