# A plain import withheld the rows whose keys another import wrote during its start

- ID: q-tools-5
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `track_records_the_earlier_writes_of_clients_but_not_the_rows_of_another_import` in `crates/tierkv/tests/process/bulk/tracking.rs`

## Symptom

Two imports refreshed different columns of 400,000 hashes, without any client. The second withheld 250,558 rows, and exited with status 1.

## Cause

`TRACK` added an entry for every key in the node's recent batches, also for the rows of other tracked imports. After `TRACK`, such rows add none.

## Fix

A batch lists a key separately if `JOB` rows made every write of every transaction that wrote it. `TRACK` omits those keys, and `WRITES` still returns them.
So a client's write stays listed, also if it shares a transaction or a batch with a `JOB` row. The lists do not outlive their owner: a successor refuses a `TRACK` from before its takeover, and the entries of a finished one are published.

## Cost

A counter in each transaction. For a batch with `JOB` rows, a byte for each key and a copy of its positions.
