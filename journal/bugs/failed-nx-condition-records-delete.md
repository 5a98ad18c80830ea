# `HSETEX NX` or `FNX` with a past expiry time recorded a delete although it could not run

- ID: test-repair-7
- State: fixed
- Found by: an independent model tester of the new request limits
- Test: `transaction_sees_its_own_deletions_and_a_rewrite_keeps_their_entries` in `crates/tierkv-server/tests/server/import.rs`

## Symptom

An import then dropped a field that nobody had deleted. No release had this fault.

## Cause

[An earlier fix](conditional-past-expiry-has-no-entry.md) recorded the absent fields after every failed condition.

## Fix

They are recorded only if the conditions would hold with the data of an older copy.

## Cost

None
