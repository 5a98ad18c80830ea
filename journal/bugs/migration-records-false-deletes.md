# `migrate` recorded expired and unsupported keys as deleted

- ID: test-endpoint-2, t-operator-9, f-tools-1, f-tools-2, g-tools-3
- State: fixed
- Found by: an independent model tester of the first fixes
- Test: `delete_counts_whatever_the_state_of_its_copy`, `removal_during_the_read_of_its_key_counts_exactly`, `expiry_eviction_and_changes_of_another_database_are_no_deletes` and `removal_without_an_event_counts_as_a_delete` in `crates/tierkv/tests/process/bulk/migration_deletes.rs`; `mirror_records_no_deletion_of_an_absent_or_expiring_key` in `crates/tierkv-server/tests/server/import.rs`. For the floor, `ambiguous_removal_refuses_imports_from_before_the_cutover` and `unambiguous_deletes_leave_the_floor` in the first file

## Symptom

A later import dropped their rows. After the first fix, it restored a key that the source had deleted before it was copied, and dropped an evicted one. It also restored about 3% of the hashes that were deleted between the reads of their fields and of their TTLs.

## Cause

The node decided from the state of the copy whether a removal was a delete. At first every absent key counted, and then only a copy that would not expire within a second.

## Fix

`migrate` subscribes to the source's `del`, `rename_from`, `move_from`, `hdel`, `expired`, `hexpired` and `evicted` events, and sends the cause with the row.
It receives them again after each read, so it has the event of every removal that the read shows. A key with a removal during its read is read again in the next round.
Without that, about 1% of the `HDEL`s soon after a write counted for the whole key, and as many expiry times in the past did not count.
A limit of 8 such rounds first dropped the rows of all busy hashes, and then [missed their deletes](migration-misses-hdel-of-busy-hash.md).

Where the cause is unknown, the removal counts as a delete, because an import reports the rows that it drops and cannot report those that it restores:

- `--resume` removes a copy.
- The source refuses `CONFIG GET`, and has sent no `del` event.
- `hdel` names no field, so the fields that the copy loses count. If they are fewer than the events, the whole key does.
- Valkey reports `EXPIRE key 0` as `expired`. So an expiry counts if the copy had over a second left.

The events cannot show three deletes. On Valkey, an expiry time in the past looks like an expiry if its key has no lasting copy, or if its field is written again before the next read. The third is a field that one `HDEL` removes beside another and that is written again before the next read.
Counting all such events as deletes would drop the rows of expired keys again. So an expiry or `HDEL` without a delete of the whole key raises [the migration floor](migration-misses-deletes-near-expiry.md), as does any change of a source that refuses `CONFIG GET`.
It rises [for each such event](migration-floor-misses-later-deletes.md), and at the cutover.

## Cost

`migrate` sets an empty `notify-keyspace-events` on the source while it runs, refuses one that lacks its events, and needs the right to subscribe to them. All nodes must be upgraded first.
The copy of a key with constant removals can lag until the cutover. Each pipeline of 500 keys takes two more round trips.
After most migrations of keys with TTLs or deleted fields, an import needs a source time after the cutover, or `--accept-lost-deletes`.
