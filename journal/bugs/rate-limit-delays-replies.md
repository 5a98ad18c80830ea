# A rate limit makes writes apply several times, refuses others, and delays replies by 16 s

- ID: 0.3/clients-9, 0.3/stress-14, 0.3/stress-15
- State: fixed
- Found by: two independent model testers
- Test: `crates/tierkv-server/tests/server/rate_limits.rs`; `test_a_pipeline_that_keeps_getting_replies_outlasts_the_socket_timeout` in `tests/clients/test_async_failures.py`

## Symptom

With `max_commands_per_second = 20000`, a redis-py pipeline of 200,000 `INCR`s timed out and was resent, which left every counter at 4. The stream sink replayed its events for ever.
A `SET` behind a waiting `GET` got `UNAVAILABLE`. With 1,500 waiting connections, a reply took 16 s instead of 2.5 s.

## Cause

A connection that wrote borrowed up to 10 s of tokens, and its replies waited. That exceeds the recommended client timeout. A read did not borrow, and used up the `write_timeout` of the write behind it.
Each waiting connection reserved 10 ms of tokens, even for one command.

## Fix

Replies leave one token at a time, instead of after the whole debt, and a command first waits for its token. The wait renews the deadline of rule A3 while the connection is open, but not the time from which other writes count as overtaking.
The node reads up to 32 MiB ahead meanwhile, so that a client does not time out in sending. Up to three consecutive expiry commands never wait.

A waiting connection reserves one token, and twice as many each time that it uses them all. Behind a queue of over 500 ms it reserves one.

With only that, the sink still replayed for ever, because one `socket_timeout` covered a batch of 4,096 writes. The asynchronous client now gives it to each 256 replies.

A second tester broke the first version twice. GLIDE does not close after a timeout, so writes that had waited over 5 s restored 345 of 950 deleted keys. Refusing such a write behind a conflict [missed evicted ones](rate-limited-write-replaces-later-write.md) and [failed healthy pipelines](unrelated-deletes-fail-rate-limited-pipeline.md).
So a command that has waited 1 s starts as a debt, and its reply waits. A command whose token is over 4.5 s away is refused, because its client would time out and resend it.
A third tester restored 266 deleted keys through large replies, which ended the debt, and delayed one large reply by 13 s, because each token released the average size. Now a token releases one whole reply, and replies beyond the memory limit leave early.
And a slowed pipeline outlasted a graceful stop, so redis-py applied half of it twice. The limit no longer applies on a draining node.

## Cost

A user's commands can run ahead of its rate by 32,768, or by 10 s of it. The debt of closed connections expires at that rate, so a client that reads no replies can reach twice the rate.
A limited pipeline occupies the client buffers while it waits. With more waiting connections than 4.5 times the rate, commands get `UNAVAILABLE`.
