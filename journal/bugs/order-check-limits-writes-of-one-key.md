# In a graceful stop, a redis-py pipeline with over 1,024 writes of one key failed

- ID: v-clients-4
- State: fixed
- Found by: an independent model tester of the clients
- Test: `redis_py_pipeline_with_thousands_of_writes_of_one_key_is_redirected` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

All 1,100 `INCR`s of a pipeline got `UNAVAILABLE`. The manual named no such limit.

## Cause

The [order check](shared-redis-py-splits-pipeline.md) kept 1,024 redirects for each key.

## Fix

It keeps 8,192, which redis-py needs about 14 minutes to resend, and the manual states the limit.

## Cost

A report searches up to eight times as many records.
