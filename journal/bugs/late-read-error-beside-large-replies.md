# On the endpoint, the read of a silent owner can fail after 2.9 s beside large replies

- ID: x-core-5b
- State: fixed
- Found by: a developer, as the cost of another fix
- Test: `read_of_a_silent_owner_beside_a_large_reply_fails_within_two_seconds` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

A read's owner is silent while its connection receives a response of over 64 KiB from another owner. The read gets `UNAVAILABLE` after up to 2.9 s, and after 2.6 s in the test. The limit is 2 s. No reply is wrong.

## Cause

A read's first wait for an owner [counts from the connection's latest large response](deferred-reads-get-no-hold.md), because that response may have delayed it on a slow link.

## Fix

Only a read that has waited for credit gets more time (F7). See [the pipeline](../pipeline-order.md).
