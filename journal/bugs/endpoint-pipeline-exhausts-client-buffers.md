# One endpoint pipeline of `GETEX` made other clients get `OOM`

- ID: engine-2
- State: fixed
- Found by: a model developer's review
- Test: `replies_behind_a_slow_command_leave_client_buffers_for_other_clients` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

100 replies of 1 MiB waited behind one commit and filled the client buffers, so the `GETEX` of another client was refused.

## Cause

Since the [fix for serialized writes](endpoint-serializes-writes.md), such a pipeline was slowed only once the buffers were exhausted.

## Fix

It is slowed once it holds 8 MiB and half of the buffers are in use, or it exceeds its share of their last quarter.

## Cost

While memory is that scarce, writes that return large values can take one commit each.
