# Forwarded reads of large rows can take their owner beyond `memory_limit`

- ID: y-core-4
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `read_only_transactions_of_many_connections_stay_within_the_client_buffers` and `forwarded_loads_of_many_connections_stay_within_the_client_buffers` in `crates/tierkv-server/tests/server/proxy_memory.rs`

## Symptom

64 endpoint connections each pipeline 500 reads of 60 kB and read slowly, with a limit of 512 MiB. With rows on the SSD, the owner peaked at 867 MiB.
With each read in a transaction, the entry node peaked at 864 MiB and the owner at 1,348 MiB. Some reads got `UNAVAILABLE`. The cluster port stayed below 330 MiB.

## Cause

The entry node dropped only the replies of plain reads that had left the [read window](endpoint-reads-exceed-memory-limit.md).
The owner defers a message's commands once it has rendered 1 MiB of replies, so up to 512 reads start if their replies are not ready at once. That cause is from the code, and was not traced.

## Fix

The owner drops a loaded reply that exceeds its batch's credit or its own limit, and the entry node repeats the read once it has room (F8).

An earlier attempt let a message start only 32 loads. The owner still peaked at 847 MiB for the transactions. See [the pipeline](../pipeline-order.md).
