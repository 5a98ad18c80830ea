# On a slow peer link, the reply to a forwarded write had no time limit

- ID: 0.3/core2-4
- State: fixed
- Found by: an independent model tester of the core
- Test: `late_response_on_a_live_link_is_discarded` in `crates/tierkv-server/tests/server/late_responses.rs`, and `test_forwarded_write_is_answered_in_time_on_a_slow_link` in `tests/known_bugs/test_connections.py`

## Symptom

An owner's responses reached the entry node at 100 kB/s. Behind another client's read of 1 MB, a small `SET` got `OK` after 9 s.

## Cause

Only the owner timed a forwarded write, and its response waited behind the large one. Any input keeps the link from failing.

## Fix

[A forwarded write expires](lost-write-in-outage-closes-connection.md), so the entry node answers `INDETERMINATE` after 1.6 times `write_timeout`, and discards the later response. The link stays open. A pipeline's progress renews that time, as it does for A3.

## Cost

A write whose response takes over 4.8 s gets `INDETERMINATE` instead of its late result. With a longer `write_timeout` on the owner, that of the entry node now applies.
Replies leave in order, so the write can still wait behind its own connection's `EVAL_RO`, transaction or scan on such a link.
