# An abandoned write that TCP resent within 200 ms undid a later write

- ID: v-core-2
- State: fixed
- Found by: an independent model tester of the core
- Test: `request_after_a_short_idle_time_may_be_a_retransmission_after_loss_and_a_close` in `crates/tierkv-server/src/connection/arrivals_tests.rs`

## Symptom

A request and its FIN were each lost once, and the client closed after 50 or 100 ms. The write then undid a later `SET` or `DEL` in 22 of 24 trials, also with TLS or `MULTI`.

## Cause

A5 assumed that a retransmission follows 200 ms without input. A tail loss probe comes sooner, so the write was dated by its arrival and did not count as overtaken.

## Fix

The tail loss probe arrives out of order, which the kernel counts. Idle time from 4 ms is now a gap if the socket shows that, and also a close or a missing segment.
A close alone does not count, because a healthy client may send a write and close.

## Cost

One more system call for a write after 32 to 200 ms of idle time. If a segment is missing behind it and it is overtaken, it waits for up to four retransmission timeouts.
