# A contended stream that mixes reads and writes fails entirely

- ID: 0.3/final-check-4
- State: fixed; it was a side effect of the fix of [the abandoned backlog](abandoned-backlog.md)
- Found by: an independent model tester of the fixes
- Test: `one_hold_releases_all_overtaken_writes_of_a_backfill` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

A client streamed `SET` and `GET` in turn through haproxy, without a limit on unanswered commands, while another overwrote one of its keys 20 times a second. In 6 of 9 trials, it got 78,486 to 649,168 `UNAVAILABLE` replies. A direct connection failed once too.
Three trials without `GET`, and three of 0.3.0, had no error. No deleted key returned, as some do in 0.3.0.

## Cause

From the code: `count_delayable_replies` is 0 behind a read, so the connection keeps no probe bytes. The held write then expires, and rule A3 refuses the rest.

## Fix

The end of a successful read's reply can be kept back too. The bytes stay while a check runs, and while the socket is empty for a moment.

## Cost

In a backlog with unanswered writes, the last read of a group of replies can be 500 ms late, and later during a check.
