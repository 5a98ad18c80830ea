# In a store stall, a write behind an uncached read expired and closed its endpoint connection

- ID: p-serving-3
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `old_write_behind_a_refused_write_does_not_wait_for_a_cold_read` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

A stall of 4.2 s closed 67 of 300 connections with random schedules, against 17 before [another fix](read-waits-for-later-write-in-outage.md). No release had this bug.

## Cause

That fix returned writes that were up to 2.6 s old to the queue, behind a read that could take `read_timeout`.

## Fix

The writes return only if the first can still start after `read_timeout`. Otherwise they are sent with the reads. Two runs then closed 14 and 25 connections.

## Cost

With or without both fixes, a stall of 10 s gave up to 3 of the 300 connections a reply that the tester's check counts as late. That was not traced.
