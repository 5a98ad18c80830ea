# After a crash, many concurrent ioredis `ERASE` and `ONCE` calls failed

- ID: p-serving-2
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

With 10 ms between nodes, 7,340 of 30,000 concurrent `ERASE` calls got `UNAVAILABLE`. No release had this bug.

## Cause

Most of these calls are redirected. [Their reports](ioredis-write-fails-behind-extension.md) timed out, which replaced `MOVED` by an error.

## Fix

They are redirected whether or not the report succeeds. An unreported one counts as a direct write, which can only refuse other writes. Then all 30,000 succeeded.

## Cost

Such a redirect can take 1 s.
