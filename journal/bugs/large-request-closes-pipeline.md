# A request beyond the client buffers closes its connection inside a pipeline

- ID: 0.3/stress-10
- State: fixed
- Found by: an independent model tester
- Test: `request_beyond_the_client_buffers_gets_an_error_and_its_pipeline_continues` in `crates/tierkv-server/tests/server/limits.rs`

## Symptom

A `SET` of 1 MB got `OOM` and a close while other clients filled the buffers. On an idle node of 512 MiB, so did a request of 48 MB. redis-py resent the pipeline, and its `INCR` applied four times.

## Cause

The node could not find the end of a request without buffering it. The buffer also only doubled, so a request above half of `client_buffer_limit` might never fit.

## Fix

If the buffer cannot double, it grows by a sixteenth. If that fails too, the request gets `OOM` and aborts an open transaction. Its remaining bytes are discarded as they arrive, and the pipeline continues.

## Cost

None for requests that fit. An unauthenticated connection above its limit still closes.
