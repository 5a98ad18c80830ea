# A split redis-py pipeline that takes over 5 s to send can undo its `DEL`

- ID: x-clients-5
- State: open
- Found by: an independent model tester of the clients
- Test: the expected failure `split_redis_py_pipeline_that_takes_eight_seconds_to_send_fails` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

Two threads shared a cluster client on a link of 50 Mbit/s while a node joined. After 3 of 4 pipelines of 45 MB the deleted key existed. With 10 MB, each got `UNAVAILABLE`.

## Cause

redis-py sends to one node after the other. The [order check](shared-redis-py-splits-pipeline.md) counts a direct write for only 5 s before a redirect.

## Fix

None.

## Cost

None
