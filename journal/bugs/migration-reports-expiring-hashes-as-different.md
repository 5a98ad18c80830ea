# The cutover reported a false difference while hashes expired

- ID: p-tools-1
- State: fixed
- Found by: an independent model tester of the fixes to the operator's tools
- Test: `hash_may_be_absent_only_if_all_fields_are_expiring` and `field_ttls_are_ignored_only_if_the_key_expired_during_its_read` in `crates/tierkv-bulk/src/import/migration/comparison.rs`

## Symptom

With stopped writers and 1,000 hash expiries/s, `migrate` exited with "the two sides differ". Of 20,000 hashes, field TTLs gave about 1,380 "Only in the source", and key TTLs 8 to 28 "With another value or TTL".

## Cause

The comparison allowed an absent side only for a key's TTL, but a hash also vanishes with its last field. Valkey even reports it, without fields, until it has reclaimed them. And a key that expired between `HGETALL` and `HPTTL` got field TTLs of 0, which differed from the other side's.

## Fix

A hash is expiring if all of its fields are. Field TTLs are not compared if one side's key is expiring and all of its fields have vanished; the values and the key's TTL still are.

## Cost

As for a key with a TTL, a missing hash is not reported if it would vanish within the tolerance of 1 s.
