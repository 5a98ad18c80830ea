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

The exemption is gone. [A lost connection](repeated-read-loses-watch.md) is another case.

## Cost

redis-py 8 gets `UNAVAILABLE` instead of `WatchError` for such a read.
