# After a pause of the load balancer, an abandoned write replaces a later one

- ID: 0.3/history-4, 0.3/clients-13
- State: fixed, unless the balancer pauses between a request and its close
- Found by: two independent model testers
- Test: `write_after_a_long_idle_time_replaces_no_later_write` and the expected failure `known_bug_write_whose_close_follows_its_hold_replaces_no_later_write` in `crates/tierkv-server/tests/server/delete_holds.rs`

## Symptom

The shipped haproxy was stopped for 6 s. Its clients timed out, and wrote their keys elsewhere. Afterwards 3 to 30 of 600 keys held the abandoned value.

## Cause

haproxy delivers the request first, and the close some milliseconds later. The node waited only two round trips, because the hold of rule A8 applied only behind a delete.

## Fix

From 4 s after a connection's last reply, any conflicting write causes the hold. The guarantee assumes a timeout of 5 s, and a request can precede that reply.
Input before the first reply counts from the connection's start, or each client that connects for one write of a hot key would wait. `option abortonclose` covers that case.

## Cost

A write after 4 s of idle time waits 250 ms if its key was written meanwhile. On a busy node it often waits anyway, because evicted writes count. It is held only if both its entry node and its owner are upgraded.
