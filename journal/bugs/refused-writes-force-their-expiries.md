# Above its rate limit, a user that sends `INCR` and `EXPIRE` gets no service

- ID: 0.3/clients3-1
- State: fixed
- Found by: an independent model tester of client libraries
- Test: `expiry_commands_of_refused_writes_take_no_tokens` in `crates/tierkv-server/tests/server/rate_limits.rs`

## Symptom

With a limit of 20 commands a second and 200 connections, all calls timed out after 10 s. The user was still refused 22 s after the load had ended.

## Cause

Three consecutive expiry commands of each connection were never refused, even behind a refused write or on a new connection. Their reservations made the queue of tokens grow without a bound.

## Fix

That exemption needs an admitted command of the connection, and ends with a refused write.

## Cost

None.
