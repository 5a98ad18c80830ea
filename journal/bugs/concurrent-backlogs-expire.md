# Concurrent pipelines of the same keys expire on a busy node

- ID: 0.3/gate-check-1
- State: partly fixed; a side effect of the fix of [contended backlogs](contended-backlog-is-slow-or-refused.md)
- Found by: an independent model tester of the fixes
- Test: none that is dependable, because it needs a node that lacks CPU time

## Symptom

Three clients each sent 200,000 `SET`s of the same 20,000 keys, and then read the replies. In 4 of 4 runs, the rest of one or two pipelines got `UNAVAILABLE`, because a write had not started within `write_timeout`.

## Cause

A trace showed holds of 3 s. The socket held the whole rest of the pipeline, and each poll read only 128 KiB of it. The polls were slow, presumably because thousands of writes to reserved slots were resent every 10 ms.

## Fix

A read grows with the time since the previous one, such writes are resent every 200 ms, and acknowledged output renews the deadline during checks.

With a test build, and all processes on four cores, three and four clients then passed in 3 of 3 runs, and five clients in 1 of 2. That failure is not traced.

## Cost

A backlog's write to a reserved slot can start 200 ms after the reservation has ended.
