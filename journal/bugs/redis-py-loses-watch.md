# redis-py 7 lost its `WATCH` in a graceful stop, and `EXEC` restored a deleted key

- ID: test-clients-1
- State: fixed
- Found by: an independent model tester of the clients
- Test: `watched_transaction_is_aborted_instead_of_redirected` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

The client followed the `MOVED` of a read, and sent its transaction to the new owner without the watch.

## Cause

Nodes exempted redis-py from the filter that refuses such a redirect. Only version 8 notices the lost watch.

## Fix

The exemption is gone. After a crash, version 7 can still resend a transaction without its watch, as GLIDE and ioredis do; no node takes part in that.

## Cost

redis-py 8 gets `UNAVAILABLE` instead of `WatchError` for such a read.
