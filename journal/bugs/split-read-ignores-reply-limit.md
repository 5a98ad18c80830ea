# A cross-slot `MGET` ignored the reply and memory limits

- ID: clients-10
- State: fixed
- Found by: an independent model tester of the clients
- Test: `reply_limit_applies_to_a_read_of_several_slots` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

One reply had 286 MiB, at a limit of 32 MiB.

## Cause

The entry node limited each part, but not their sum.

## Fix

Past the reply limit a read gets `ERR`, and with exhausted client buffers `OOM`; its remaining parts are not sent. A split transaction that writes gets `INDETERMINATE`.

## Cost

None
