# One large transaction stalled a thread for up to 50 s

- ID: server-4
- State: fixed
- Found by: an independent model tester of the server
- Test: `transaction_that_processes_too_many_bytes_is_refused_whole` in `crates/tierkv-server/tests/server/transaction_work.rs`

## Symptom

100,000 `HSETEX` or 20,000 `HSCAN` of one hash in a transaction made the node's other namespaces unavailable.

## Cause

Each command copies or scans the whole hash, and nothing limited their sum.

## Fix

A transaction gets `ERR`, and changes nothing, once its commands have processed 4 GiB of rows. One that has exceeded another limit also stops at once. A limit on elapsed time was rejected, because a pause would then refuse small transactions. So was a handover, because the retry would stall the successor.

## Cost

Such a transaction must be split. It still occupies its thread for about a second.
