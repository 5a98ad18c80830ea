# A key whose TTL was renewed twice read as expired, and then returned

- ID: server-1
- State: fixed
- Found by: an independent model tester of the server
- Test: `key_with_two_queued_renewals_is_not_reported_expired` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

With two renewals queued in different batches, `GET` returned nil once the first new TTL had elapsed. After the commit it returned the value.

## Cause

The test for an extension compared each queued write's time with the published expiry time, so it ignored the second renewal.

## Fix

The test for an extension is gone. See [the rule that replaced it](write-and-expiry-in-opposite-orders.md).

## Cost

None beyond that rule's.
