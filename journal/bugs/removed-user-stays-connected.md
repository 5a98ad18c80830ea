# A removed user's connection stayed open

- ID: server-9
- State: fixed
- Found by: an independent model tester of the server
- Test: `connections_of_a_removed_user_close` in `crates/tierkv-server/tests/server/security.rs`

## Symptom

It was open 15 s after SIGHUP, and `HELLO` succeeded.

## Cause

Only commands that need a role checked the revocation.

## Fix

`HELLO` checks it too. A revocation wakes idle connections, which close unless they authenticate within 10 s.

## Cost

None
