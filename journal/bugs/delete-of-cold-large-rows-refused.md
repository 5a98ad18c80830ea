# An idle node refused every `DEL` of several large cold rows

- ID: test-repair-4
- State: fixed
- Found by: an independent model tester of the new request limits
- Test: `one_request_can_load_large_rows_up_to_the_queue_limit` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

A `DEL` of six cold rows of 12 MB always got `UNAVAILABLE` on a node of 512 MiB. No release had this fault.

## Cause

[The room that a large row needs](cold-large-rows-exceed-memory-limit.md) was taken by the same request's earlier loads.

## Fix

Those loads count toward that room, so one request can load up to the queue limit, as before.

## Cost

None
