# In a store stall, a write behind an uncached read expired and closed its endpoint connection

- ID: p-serving-3, o-serving-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `old_write_behind_a_refused_write_does_not_wait_for_a_cold_read` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

A stall of 4.2 s closed 67 of 300 connections with random schedules, against 17 before [another fix](read-waits-for-later-write-in-outage.md). No release had this bug.

## Cause

That fix returned writes that were up to 2.6 s old to the queue, behind a read that could take `read_timeout`.

## Fix

The reads end a sixth of `write_timeout` before the first deadline of those writes. That stall then closed 23 connections; runs without both fixes closed 17 to 20.

Sending old writes with the reads was tried first. It let cached reads take 5.7 s again (o-serving-1).

## Cost

Such an uncached read can fail at once.
