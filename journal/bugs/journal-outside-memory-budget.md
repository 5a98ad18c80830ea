# While the backup was down, its journal was outside the memory budget

- ID: 0.3/N25
- State: fixed
- Found by: a review of the manual and the journal
- Test: `journal_takes_a_part_of_the_write_queue_while_the_backup_is_down` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

A node of any `memory_limit` held up to 128 MiB of deleted rows beside its pools.

## Cause

The queued and the uploading records each had a constant limit of 64 MiB, and no reservation.

## Fix

Both count toward the write queue, up to a quarter of it. While uploads fail, each holds at most an eighth of that queue.
While they succeed, the limit stays 64 MiB, because a dropped record fails its delete. So the records of a burst at the start of an outage can exceed the quarter until it ends.

## Cost

While the backup is down, other writes have up to a quarter less queue. A node below 2.2 GiB drops records sooner, and the repeats of those deletes wait for the next pass.
