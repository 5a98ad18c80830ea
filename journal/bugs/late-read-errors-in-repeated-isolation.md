# Reads of a long pipeline fail late while two nodes lose each other repeatedly

- ID: request-path-792
- State: fixed
- Found by: the request-path simulation, seed 792
- Test: `pipelines_stay_within_small_client_buffers` in `tests/simulation/tests/simulation/request_path.rs`

## Symptom

Two nodes with 2 MiB of client buffers are isolated five times in 3 s. Of a pipeline of 233 commands on the endpoint, the last 77 get `UNAVAILABLE` after 2.3 to 3.1 s. The limit is 2 s. No answer is wrong.

## Cause

Not traced. The commands are beyond the first group that the buffers admit, so their wait before admission is probably not counted.

The seed first exceeded the client buffers, which hid this. Each overdue read was sent to the silent owner in a stream of its own and failed at once, and 180 such streams held 10 KB each. Such a read now fails without an attempt.
Two guesses were wrong: the rounding of buffer sizes, and too many open streams of one connection. A limit on those never applied, because the entry node had already forgotten them.

## Fix

[One clock for each connection](../read-deadlines.md) counts the wait before admission. The seed passes with the limit of 2 s.
