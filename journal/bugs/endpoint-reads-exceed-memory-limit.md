# Pipelined reads on the endpoint took 3.7 times `memory_limit`

- ID: x-core-4
- State: fixed
- Found by: an independent model tester of the core
- Test: `unread_replies_delay_further_reads`, `pipelined_reads_of_many_connections_stay_within_the_client_buffers` and `connection_whose_reads_wait_for_the_client_closes_after_client_timeout` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

64 connections that each pipelined 500 reads of 60 kB took 1.9 GiB with a limit of 512 MiB. A lone client with 600 reads of 300 kB got 252 `OOM` errors.

## Cause

A connection admits 512 reads before the size of any reply is known, and the entry node fetched all of them whether or not the client read.

## Fix

The entry node sends only the reads near the front of the reply queue whose replies fit the limit of the connection, judging by the latest response. The others wait for the client, and `client_timeout` applies.
While the client buffers are exhausted, or the connection exceeds its share, replies beyond that window are dropped and their reads repeated. Otherwise, reads ahead of a write of their slot are exempt, so that the write keeps its deadline.

## Cost

A connection gets at most 8 MiB of replies for each round trip between nodes: 512 KiB once an eighth of the client buffers is used, and 64 KiB or one reply when it is restricted.
A write behind unread replies of its slot can then expire, as on the cluster port. The first responses to a pipeline, of about 1 MiB each, are in memory briefly before the window applies.
The owner's loads [can still exceed the limit](forwarded-loads-exceed-memory-limit.md).
