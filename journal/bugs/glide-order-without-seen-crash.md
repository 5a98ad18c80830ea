# GLIDE's `SET` overtook its `DEL` if the redirecting node had not seen the crash

- ID: test-clients-6
- State: fixed
- Found by: an independent model tester of the clients
- Test: `glide_pipeline_that_is_split_after_a_graceful_stop_fails` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

After a crash and a restart of another node, or a kill during a graceful stop, up to a third of the deleted keys existed.

## Cause

A node reported a redirected write to the owner only if its own process had seen that owner fail.

## Fix

It also reports it if [a recent map may name a peer that is down](glide-order-after-second-move.md).

## Cost

One round trip for each such redirect.
