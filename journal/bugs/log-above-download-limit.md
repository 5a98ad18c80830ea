# One transaction made a log that nothing could download, so its namespace never opened again

- ID: leads-4
- State: fixed
- Found by: an independent model tester that followed the leads of others
- Test: `transaction_above_the_size_limit_is_refused_although_the_queue_has_room` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

With `write_queue_limit` at 2 GB, a transaction of 70 values of 16 MB committed. After a crash, every takeover and `repair` failed with "the body exceeds 1 GiB".

## Cause

Only the write queue limited a transaction, and the S3 client limited downloads to less.

## Fix

A request that needs over 256 MiB of the write queue gets `ERR`. So that existing logs open, the download limit is now that of one PUT, 5 GiB, and [the deadline grows with the length](large-upload-never-finishes.md).

## Cost

A transaction that stores over about 230 MB must be split.
