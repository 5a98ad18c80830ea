# Unread replies to forwarded writes took three times `memory_limit`

- ID: server-5
- State: fixed
- Found by: an independent model tester of the server
- Test: `unread_replies_to_writes_delay_further_writes` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

Four pipelines of `GETEX` took 1.6 GB on an entry node of 512 MiB.

## Cause

Deferred writes were sent again whatever the client had not read.

## Fix

No write is sent while 8 MiB of replies wait for the client, or behind a slow command. It is refused if that outlasts `write_timeout`. The reply to a write is never dropped.

## Cost

None
