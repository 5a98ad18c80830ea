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

The exemption ends at an eighth of the limit plus 16 MiB above it. An `EXPIRE` that directly follows its write keeps the former bound, because a connection has only one at a time.
At first it had the new one too, and a model tester's concurrent writes of large rows left 8 of 12 without a TTL.

## Cost

Beyond the margin, any other `EXPIRE` gets `OOM` although its write may apply. That needs a pipeline which sends so many bytes of rows before their `EXPIRE`s, just as the queue fills.
Concurrent writes of rows of several MB, each with its `EXPIRE`, can still take the queue to about twice its limit.
