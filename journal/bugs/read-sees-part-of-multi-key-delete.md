# A read could see half of a multi-key `DEL` that followed a `PERSIST`

- ID: test-final-1
- State: fixed
- Found by: an independent model tester of the expiry fixes
- Test: `expiry_of_a_renewed_key_does_not_expose_part_of_a_multi_key_write` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

`PERSIST a` (reply 1) and `DEL a b` (reply 2) shared a commit, during which the former TTL of `a` ended. Another client's `MGET a b` returned only `b`.

## Cause

A read does not wait for a single-key dependency if the batch's last version of the key equals the expired state. Here that version came from the `DEL`, which used no expiring data and so did not set `has_other_keys`.

## Fix

A multi-key request that uses no expiring data sets `has_other_keys` in the existing dependencies of its keys in its batch. Removing the exemption was rejected: reads of an expiring counter would wait for commits.

## Cost

Such a read waits for the commit. A multi-key request does one more map lookup, and one for each key if its batch has dependencies; this was not measured.
