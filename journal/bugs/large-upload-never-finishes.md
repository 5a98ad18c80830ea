# An upload that needed over 10 s blocked its namespace's writes for good

- ID: leads-12
- State: fixed
- Found by: an independent model tester that followed the leads of others
- Test: `large_log_is_uploaded_and_replayed_on_a_slow_link` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

A 60 MB `MSET` on a link of 40 Mbit/s was uploaded again and again, and no later write committed.

## Cause

A call's deadline ignored its size. Its hedge and its abandoned requests then shared the link with each retry.

## Fix

The deadline of each call that no reader waits for covers its request. A log above 8 MiB is not hedged, and each timeout of one lengthens the next timeout, down to a rate of 8 Mbit/s. Scaling the deadline alone was rejected: two copies, or a link below 32 Mbit/s, would still time out forever.

## Cost

A hung request for such a log is repeated only after its timeout, at least 7 s.
