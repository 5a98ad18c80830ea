# Three cold `MGET`s took up to three times `memory_limit`

- ID: leads-14
- State: fixed
- Found by: an independent model tester that followed the leads of others
- Test: `short_rows_of_a_read_of_many_keys_count_against_the_read_limit` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

Each read 100,000 rows of 4,000 bytes, and a node of 512 MiB reached 1,508 MiB.

## Cause

Loaded rows below 4 KiB reserved no memory, because the number of pending reads bounds them. That does not hold within one command.

## Fix

In a read of over 1,024 keys, every loaded row counts against the read pool.

## Cost

Such a read gets `UNAVAILABLE` if its cold rows exceed 4% of `memory_limit`.
