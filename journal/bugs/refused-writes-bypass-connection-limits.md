# Refused writes of a connection's last written key bypassed its limits

- ID: t-clients-8
- State: fixed
- Found by: an independent model tester of the clients
- Test: `refused_writes_of_the_last_written_key_obey_the_limit_on_unread_replies` in `crates/tierkv-server/tests/server/expiry_continuations.rs`

## Symptom

A client that read no replies took a node with a `memory_limit` of 512 MiB to 2.1 GiB.

## Cause

No limit delays the three writes that follow a write of their key. Only writes that reached the write gate were counted, so a stream of invalid, redirected or queued ones never used up the three.

## Fix

The connection counts every command that bypasses its limits.

## Cost

None
