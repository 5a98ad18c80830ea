# `EXPIRE` commands took a full write queue to 2.5 times its limit

- ID: engine-3
- State: fixed
- Found by: a model developer's review
- Test: `expiry_commands_keep_a_full_queue_near_its_limit` in `crates/tierkv-server/tests/server/admission.rs`

## Symptom

In an outage, one connection queued 168 MB with a limit of 67 MB.

## Cause

An `EXPIRE` of a row that its connection wrote last is exempt from the limit, so that the row gets its TTL. Each one can queue a copy of the row.

## Fix

The exemption ends at an eighth of the limit plus 16 MiB above it.

## Cost

Beyond that, an `EXPIRE` gets `OOM` although its write may apply. That needs a pipeline which sends so many bytes of rows before their `EXPIRE`s, just as the queue fills.
