# Over a broken link between two nodes, the endpoint failed a command after 3 s

- ID: late-reads-3
- State: fixed
- Found by: an independent model tester of the core
- Test: `unreachable_owner_fails_each_command_after_two_seconds` in `crates/tierkv-server/tests/server/proxy.rs`

## Symptom

`UNAVAILABLE` came after 3.0 s instead of 2 s.

## Cause

A command that was repeated just before the end of its hold waited for the link's next attempt to connect, which takes 1 s to fail.

## Fix

A held command is not queued on a link whose attempt to connect could outlast the hold. It is offered again every 10 ms.

## Cost

Such a command can start 10 ms later.
