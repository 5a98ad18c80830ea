# Writes kept failing on an HTTP store that accepts connections slowly

- ID: K14
- State: partly fixed
- Found by: a load test behind a saturated relay
- Test: `requests_use_the_accepted_connections_of_a_store_that_accepts_no_more` and the expected failure `known_bug_later_burst_uses_the_accepted_connections` in `crates/tierkv-s3/tests/s3/replies.rs`, and `test_writes_recover_on_a_store_that_accepts_connections_slowly` in `tests/clients/test_overload.py`

## Symptom

Three nodes with 480 namespaces used an HTTP store that accepts 50 connections a second, from a queue of 512. At most 28 of 60,000 writes succeeded, without recovery. HTTPS was unaffected.

## Cause

A node opened up to 512 connections at once. A queued connection looks established, so its request waited there until it timed out, and the retry joined the same queue.

## Fix

After 16 new connections have timed out without a reply on any later one, a node allows only four that may still be queued. Other requests take the next idle connection.
Each prompt reply on a new connection raises the limit, and a probe every 100 ms to 1 s replaces connections that hang (`connection_limit.rs`). A hang on a connection that the store has accepted removes the limit.

With that alone, the first burst still filled the queue, and the cluster converged after 28 s. So a process also starts with a limit of 32, until that has delayed nothing for 10 s. In one run, every write then succeeded from the sixth second on. Beside a compiler on the same four cores, that took 5 to 11 s.
A permanent limit was rejected, because it would add round trips to every wide cold fetch. Lowering the limit after each slow first reply was tried and dropped: with it, 20 such runs took 6 to 11 s.
A later attempt restored the limit of 32 after 10 s without a new connection. The expected failure passed, but on a healthy store with replies after 600 ms, 200 concurrent reads took 2.15 s instead of 1.29 s, which exceeds `read_timeout`. It was dropped.

The Python test's clients did not reconnect when a node closed their connections in the first seconds. Most runs then measured only one or two nodes, and a run that lost all three would fail. They now reconnect.

On a busy machine, the test's own relay made the recovery miss its 12 s. It slept 20 ms after each accept, so late wakeups lowered its rate to about 22 a second.
The three nodes queue about 130 connections, which then waited beyond the request timeout of 5 s, and 40% were abandoned. The relay's coroutines also needed enough CPU time to delay every request.
With all processes paused half of the time, the last node served its first namespace after 8 to 10 s, in 0.3.0 too.
The relay now accepts on a schedule, and forwards in callbacks with under half of the CPU time. That node then started after 6 to 7 s. 0.1.0 still fails behind this relay.

**Still open.** The limits of the nodes add up, so a store that accepts fewer than about 25 connections a second still lets the first requests of three starting nodes time out. A later burst has no limit at first.

## Cost

None over HTTPS. Over HTTP, the first burst of a starting process takes up to three more round trips. A later burst can still fill the accept queue, and requests then fail until it has emptied. After an outage in which requests hang, an HTTP store gets its connections back over 100 ms and a few round trips.
While the limit applies to a slow store, silent idle connections are not replaced before they time out.
