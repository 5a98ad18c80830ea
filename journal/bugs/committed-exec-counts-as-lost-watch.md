# A committed transaction counted as a lost watch, and failed other clients' transactions

- ID: 0.3/last-check-1
- State: fixed
- Found by: an independent model tester
- Test: `committed_exec_whose_reply_ends_like_a_null_is_no_lost_watch` in `crates/tierkv-server/tests/server/lost_watches.rs`; `test_committed_transaction_is_no_lost_watch` in `tests/known_bugs/test_transactions.py`

## Symptom

A watched `EXEC` of redis-py 7's cluster client committed, and the client closed. Unwatched transactions of that library in the same slot then got `NOWATCH`, once for each connection. Nothing was lost.

## Cause

[The count of lost watches](pooled-connection-passes-lost-watch.md) took an `EXEC` for aborted if the output ended like a nil. So does a reply whose last value ends in `_`, or is a RESP3 nil.

## Fix

The reply queue examines the start of that one reply as it releases it. Only an array counts as a commit.

## Cost

None known.
