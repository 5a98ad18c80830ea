# In an outage, each pipelined endpoint read of a renewed key took its own `read_timeout`

- ID: test-order-2
- State: fixed
- Found by: an independent model tester of the expiry fixes
- Test: `pipelined_reads_that_wait_for_one_commit_share_their_timeout` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

Ten such reads failed after 15 s. No release had this fault.

## Cause

Blocked reads shared their deadline through the connection's backlog, which forwarded commands lacked.

## Fix

[No read is blocked any more](sliding-window-stalls-connection.md), so their timeouts run concurrently.

## Cost

None
