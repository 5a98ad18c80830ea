# A contended backlog is very slow, and its writes to deleted keys can fail

- ID: 0.3/serving-check-1, 0.3/serving-check-2, 0.3/serving-check-3
- State: fixed; it was a cost of the first fix of [the abandoned backlog](abandoned-backlog.md)
- Found by: an independent model tester
- Test: `one_hold_releases_all_overtaken_writes_of_a_backfill`, `backlog_beside_overwrites_keeps_half_of_its_rate` (on the direct port) and `contended_backlog_is_slowed_and_not_failed` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

A stream without a limit on unanswered writes falls to under 1,000 writes a second beside about 270 overwrites or deletes of its keys a second. For scripts, deletes of other keys suffice.
Beside deletes, some writes get `UNAVAILABLE`: 142 of 400,000 with `valkey-cli --pipe`. Clients with at most 20,000 unanswered writes were not affected. 0.3.0 had neither effect.

## Cause

Each conflict costs a hold of 250 ms, which covers only the conflicts before its start, and buffers 4 MiB. At 64 MiB no hold can read. The node cannot tell a direct connection from a proxy.

## Fix

A held write no longer blocks the other slots: a contended connection sends all commands through its forwarding pipeline, with twice the usual window. One hold then releases thousands of writes, and needs only 512 KiB of new input, so the buffer does not grow.
An evicted write is no conflict if its slot has had no later write, so a reserved slot always passes its next check. On the direct port, a hold reads only with spare memory.

These failed on real processes:

- Forwarding only the overtaken writes. Each waited for the reply to an earlier write of its slot, which waited behind another held write, so 31 keys ran at about 300 writes a second.
- Reading into all free space of a buffer that doubles. It took the client buffers within seconds.
- Examining all waiting commands at each poll. With 57,000 of them, one check took 6 s.
- The larger window for every check. A tester's three pipelines of the same keys then waited over 1 s between replies, and expired. Now only holds widen it, and acknowledged output renews the deadline during checks.
- Reading 128 KiB at each poll, and resending the writes to reserved slots every 10 ms. With five such pipelines, the attempts made each poll so slow that a hold took 3 s.

## Cost

With a test build on four busy cores, an endless stream ran at about 200,000 writes a second alone, and at 40,000 to 85,000 beside 300 deletes of its keys a second. Beside 20 overwrites a second of its 31 keys, it ran at 25,000 to 70,000 behind haproxy.
A reservation can last 1 s instead of 500 ms. A backlog that is [too slow for its holds](slow-contended-backlog-exhausts-buffers.md) still gets errors.
