# After a short outage, an endpoint connection's pipelined cold reads kept failing

- ID: test-endpoint-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `forwarded_read_that_was_shed_is_no_failed_load` in `crates/tierkv-server/src/connection/reply_queue/mod.rs`

## Symptom

Most reads of a connection with a lasting backlog still failed 19 s later.

## Cause

The [entry node](endpoint-cold-read-deadline.md) took the errors of the reads that it had shed for failed loads, which renewed the shedding.

## Fix

It ignores them, as the cluster port does.

## Cost

None
