# A user without the read right read strings through `SETRANGE` and `PFADD`

- ID: 0.3/clients2-2
- State: fixed
- Found by: an independent model tester
- Test: `write_only_user_cannot_turn_a_string_into_a_hyperloglog` in `crates/tierkv-server/tests/server/access_rules.rs`

## Symptom

A script wrote a HyperLogLog header over a string. `PFADD` then told whether each register was below a chosen value, and an error undid the changes. 32 calls revealed a card number.

## Cause

Both commands needed only the write right.

## Fix

`SETRANGE` needs both rights. No other write-only command changes the start of a string and keeps the rest.

## Cost

A user that calls `SETRANGE` needs the read right for those keys.
