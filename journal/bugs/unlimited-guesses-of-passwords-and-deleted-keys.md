# Password guesses were not limited across connections, and the default ledger key is in the bucket

- ID: K26
- State: partly fixed
- Found by: a review of the manual
- Test: `wrong_passwords_are_limited_across_connections` and `parallel_guesses_delay_only_short_passwords_from_their_address` (fixed), and `known_bug_default_ledger_key_is_not_in_the_bucket` (expected to fail), in `crates/tierkv-server/tests/server/security.rs`

## Symptom

A client that reconnected could try 1,000 passwords without a delay or a refusal. By default, whoever can read the bucket can test whether a guessed key was deleted.

## Cause

The limit of five attempts belongs to a connection. Without [a key file](../../docs/guide/security.md#the-ledger-key), the ledger key derives from the secret in the cluster record.

## Fix

Each node allows an address 20 different wrong passwords, and then ten a second. Addresses share 1,024 limits by a keyed hash, which bounds the memory and the total rate.
A right password must wait too, or the wait would answer the guess. Two exceptions keep real clients working: a repeated wrong password does not count, and a right one of 32 bytes or more does not wait.

No default can fix the second half. After the loss of every disk, a node with default settings has only the bucket and access to it, and must still refuse to import a deleted key.
So whoever can read the bucket can copy it, start such a node on the copy, and import the guessed key: the reply tells whether it was deleted. That holds for any format.
Only a secret that the operator keeps elsewhere prevents it, and that is the key file. Store credentials and passwords cannot serve, because they are optional and get rotated.

## Cost

While a guesser uses many connections from their address, clients with a shorter password can get `UNAVAILABLE` after 3 s. That ends 0.1 s after the guesses do.
