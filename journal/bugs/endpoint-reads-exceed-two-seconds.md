# In a cold start, a read on the endpoint took 4.5 s

- ID: late-reads-1
- State: fixed
- Found by: the cold-start scenario on 40 nodes, and an independent model tester's recorded check
- Test: `time_without_an_owner_counts_against_the_read_timeout_on_the_endpoint`, `each_read_of_a_busy_endpoint_connection_ends_within_two_seconds` and `time_of_a_load_counts_against_the_wait_for_the_next_owner` in `crates/tierkv-server/tests/server/failures.rs`

## Symptom

The slowest read took 4,520 ms on the endpoint, and 1,911 ms on the cluster port. The limit is 2 s. On the cluster port, a read took 2.55 s while its node stopped on a slow store.

## Cause

Each wait had a timeout of its own: for an owner, for earlier reads of the slot, for the limit of 512 running reads, and for the load. A forwarded message also waited for its newest read.
On the cluster port, a read whose node lost the namespace during its load was then held for all of `hold_timeout`.

## Fix

A forwarded read has 1.8 s for all of its waits. Only reads with similar deadlines share a message, and the entry node enforces the deadline of a delayed one itself.
Reads behind the limit inherit the time for which earlier ones were held, and a load that fails in its shortened timeout sheds the backlog, like any other failed load. The wait for a next owner counts from the start of the read.

A pipeline of over 512 reads keeps 0.3 s for each further step while none fails, so that any length can finish. A read behind its connection's write still waits for that reply.

## Cost

The endpoint holds a read for 1.8 s instead of 2 s. Cold reads that arrive in a takeover fail more often, and so do those of a long pipeline on an overloaded store.
