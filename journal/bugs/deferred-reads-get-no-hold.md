# A rolling restart failed the reads of a long pipeline on the endpoint

- ID: x-core-5
- State: fixed
- Found by: an independent model tester of the core
- Test: `deferred_read_waits_for_the_next_owner`, `read_behind_large_replies_waits_for_the_next_owner` and `read_in_flight_behind_a_large_reply_waits_for_a_new_link` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

In a pipeline of 500 reads of 500 kB, which took 5 s, reads got `UNAVAILABLE` as soon as their slot moved.

## Cause

A read's wait for an owner ended 1.8 s after its admission, even if it had spent that time behind large replies or behind a write of its connection.

## Fix

Whenever the wait of a read starts again, so does its wait for an owner.
A read can also be in flight for seconds on a slow link. So its first hold counts from the connection's latest response of over 64 KiB.

## Cost

Without an owner, such a read fails up to 1.8 s later. Beside such responses, the read of an owner that stays silent [fails after up to 2.9 s](late-read-error-beside-large-replies.md).
