# A connection that streamed blank lines outlived the `AUTH` deadline

- ID: server-8
- State: fixed
- Found by: an independent model tester of the server
- Test: `endless_blank_lines_do_not_postpone_the_authentication_deadline` in `crates/tierkv-server/tests/server/security.rs`

## Symptom

It was open after 25 s.

## Cause

Timers ran only when nothing else made progress.

## Fix

Each turn of an unauthenticated connection checks the deadline.

## Cost

None
