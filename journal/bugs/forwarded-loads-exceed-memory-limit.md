# Forwarded reads of large rows can take their owner beyond `memory_limit`

- ID: y-core-4
- State: partly fixed
- Found by: an independent model tester of the fixes
- Test: `read_only_transactions_of_many_connections_stay_within_the_client_buffers` and the expected failure `known_bug_forwarded_loads_of_many_connections_stay_within_the_client_buffers` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

64 endpoint connections each pipeline 500 reads of 60 kB and read slowly, with a limit of 512 MiB. With rows on the SSD, the owner peaked at 867 MiB.
With each read in a transaction, the entry node peaked at 864 MiB and the owner at 1,348 MiB. Some reads got `UNAVAILABLE`. The cluster port stayed below 330 MiB.

## Cause

The entry node dropped only the replies of plain reads that had left the [read window](endpoint-reads-exceed-memory-limit.md).
The owner defers a message's commands once it has rendered 1 MiB of replies, so up to 512 reads start if their replies are not ready at once. That cause is from the code, and was not traced.

## Fix

The entry node also drops and repeats read-only transactions without a `WATCH`.
In one run, the entry node then peaked at 126 MiB and the owner at 439 MiB for the transactions, and the owner at 705 MiB for the SSD reads. Peaks vary widely between runs.

The owner's peak is open. An attempt let a message start only 32 loads while the client buffers are nearly exhausted. In one run the owner then peaked at 411 MiB for the SSD reads, but still at 847 MiB for the transactions.
It was not kept: it is incomplete, and the loads of a message share one deadline, so it could fail reads on a slow store.

## Cost

While the client buffers are exhausted or the connection exceeds its share, the owner may run such a transaction more than once.
