# Password guesses are not limited across connections, and the default ledger key is in the bucket

- ID: K26
- State: open
- Found by: a review of the manual
- Test: `wrong_passwords_are_limited_across_connections` and `default_ledger_key_is_not_in_the_bucket` in `crates/tierkv-server/tests/server/security.rs` (expected to fail)

## Symptom

A client that reconnects can try 1,000 passwords without a delay or a refusal. By default, whoever can read the bucket can test whether a guessed key was deleted.

## Cause

The limit of five attempts belongs to a connection. Without [a key file](../../docs/reference/deletion-ledger.md#the-ledger-key), the ledger key derives from the secret in the cluster record.

## Fix

No fix was tried.

## Cost

None.
