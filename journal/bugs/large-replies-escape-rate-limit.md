# Reads of large values run far ahead of `max_commands_per_second`

- ID: 0.3/last-check-2
- State: fixed; it was a side effect of the fix of [the rate limit's delays](rate-limit-delays-replies.md)
- Found by: an independent model tester
- Test: `reads_of_large_values_keep_to_the_rate` in `crates/tierkv-server/tests/server/rate_limits.rs`, and in `tests/known_bugs/test_rate_limits.py` with the prefix `test_`

## Symptom

A user with a limit of 20 commands a second got about 250 reads a second of 1 MB values.

## Cause

Delayed replies beyond 4 MiB were sent at once, until the user's debt limit of 32,768 commands.

## Fix

A debt exists only so that writes start in time. So reads wait for their tokens, unless a write follows them or the socket has unread input.
A connection's debt also stops growing once 32 MiB of replies have left early. Each token then starts one command, so replies keep arriving. A write that waits behind those reads [is refused behind a conflict](write-beyond-debt-limit-undoes-later-write.md).

## Cost

The reads of a limited user are parsed twice. Each new connection can again be ahead by 32 MiB, within the user's debt limit.
