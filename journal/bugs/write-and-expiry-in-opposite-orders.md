# Two clients saw a write and an expiry in opposite orders

- ID: expiry-3, history-7
- State: fixed
- Found by: two independent model testers, of expiry and of histories
- Test: `queued_writes_and_field_expiry_have_a_serial_order` and `lease_is_not_reported_expired_before_the_transaction_that_it_guarded_is_visible` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

`HDEL a; HKEYS` returned `[b, c]`, while another client got `[a, c]`. `MGET lease balance` returned nil and the old balance, after which the lease holder's watched transaction committed.

## Cause

A write takes the time of its evaluation, but becomes visible at its commit. Reads waited only for a write that extended the expired data.

## Fix

Each queued request records, for all its keys, the earliest expiry time of the data that it used or watched. A read whose reply differs between that time and now waits for the commit.
Two exemptions keep cached reads working in an outage: a command on named fields depends only on those and on the key's existence, and a write of one key delays no read once all its changes have expired too.

Rejected: waiting only if the reply includes what the write changes, because two reads in a row reveal the same order; and waiting only while the write's reply can still be sent, because an `INDETERMINATE` transaction can commit later.

## Cost

Each queued write to expiring data adds a hash table entry of about 40 bytes. In an outage, more reads of data that expired during it get `UNAVAILABLE`: those of a key in a queued multi-key request, and those of a hash in which a queued write used the expired field and changed a live one.
