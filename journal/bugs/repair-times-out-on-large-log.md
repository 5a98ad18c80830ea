# On a slow link, `repair --trust-logs` could not read a large stream log

- ID: erasure-3
- State: fixed
- Found by: a model developer's review
- Test: `large_log_of_a_lost_stream_is_salvaged_on_a_slow_link` in `crates/tierkv-admin/tests/admin/lost_stream_logs.rs`

## Symptom

The plan failed with `no reply before the deadline` for a log of 15 MB at 1 MB/s.

## Cause

Several downloads of the tools had the timeout of a small object.

## Fix

They have the timeout for the object's length.

## Cost

One more request for each log whose length no manifest has.
