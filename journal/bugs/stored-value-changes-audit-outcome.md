# A stored value could change the outcome in the audit log

- ID: 0.3/clients4-9
- State: fixed
- Found by: an independent model tester
- Test: `string_that_resembles_an_error_does_not_change_the_outcome` in `crates/tierkv-server/src/security/audit/mod.rs`

## Symptom

A committed transaction erased one key and read another, whose value started with `-INDETERMINATE `. Its audit line had the outcome `INDETERMINATE` instead of `ok`.

## Cause

A split transaction can fail in some of its slots, so the log searched the reply for that error. The search included the contents of strings.

## Fix

The search reads the reply element by element, and skips the contents of strings.

## Cost

None.
