# After a crash, a GLIDE pipeline that repeats a write restored its deleted key

- ID: p-serving-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

`DEL`, `SET`, `SET`, `DEL` left 6 of 600 keys set, and `DEL`, `INCR`, `INCR` left 9 of 600 counters at 1. No command had failed.

## Cause

[As for redis-py](equal-direct-write-passes-as-resend.md), the owner took a direct write for the resend of an equal one.

## Fix

GLIDE's reports name the connection and the write's index too, so a write that arrives before its turn makes the earlier ones fail. Then none of 3,600 such keys was wrong without an error.

No rule at the owner covers a direct part that starts with the same writes as the redirected part, for the reason given for redis-py.
In 12,052 random pipelines through 18 crashes, one key had a wrong final value without an error, and its replies fit that case.

## Cost

For two minutes after a crash, a redirected GLIDE write gets `UNAVAILABLE` if a later one of its key and connection is resent first. [Concurrent calls usually are](glide-reverses-concurrent-calls.md).

## Resolution

Release 0.3.0 closed what the sections above leave open: [writes have one destination](../write-routing.md), and the order check and the replica port are deleted.
