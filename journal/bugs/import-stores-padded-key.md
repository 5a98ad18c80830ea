# An import stored a key with invisible padding, where `ERASE` missed it

- ID: 0.3/outside-6
- State: fixed
- Found by: an independent model tester who used the product from outside
- Test: `untyped_key_with_invisible_padding_is_refused` in `crates/tierkv-bulk/src/import/key.rs`

## Symptom

A CSV key cell held `1001` and U+00A0, as spreadsheets write it. The import exited 0, and stored the row of an erased card under a key that reads and `ERASE` miss.

## Cause

The check for padding knew only ASCII whitespace.

## Fix

It uses the same set of invisible characters as the key list of an erasure case. `--verbatim-keys` still accepts them.

## Cost

None
