# With `CLIENT READTIMEOUT`, the endpoint failed cached reads of a distant owner

- ID: x-core-1
- State: fixed
- Found by: an independent model tester of the core
- Test: `client_read_timeout_fails_only_the_cold_row_of_a_distant_owner` and `client_read_timeout_does_not_count_the_wait_behind_a_write` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

With 10 ms between nodes, one late cold row failed all cached rows of its owner in 28 of 30 fetches. A `GET` behind a `SET` of its key failed in 14 of 30.

## Cause

The entry node gave up a message 10 ms after the timeout, but the owner's response takes a round trip and a confirmation longer. The timeout also ran during the connection's own write.

## Fix

The owner decides which reads are late. At the timeout the entry node only probes the link, and gives up the message if the owner is silent for 10 ms plus two round trips.
The timeout starts again after a write of the read's slot. The entry node's 2 s limit also allows for the round trip.

## Cost

The reads of a silent owner fail two round trips later. A late message costs one probe every 120 ms. An owner whose thread stalls for over 10 ms at that moment counts as silent.
