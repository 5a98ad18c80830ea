# MinIO 2025-01-20 can ignore the condition of a PUT

- ID: commit-2
- State: fixed
- Found by: an independent model tester of the write path
- Test: `erasure_sends_no_fence_for_a_stored_table`, `late_claimant_does_not_serve_if_the_store_ignores_the_condition_of_its_activation` and `successor_finds_a_commit_that_overwrote_its_claim_or_its_seal` in `crates/tierkv-engine/tests/engine/store_assumptions.rs`; `former_owner_acknowledges_nothing_if_the_store_ignores_a_condition` in `crates/tierkv-cluster/tests/cluster/overwritten_claims.rs`

## Symptom

When one of MinIO's disk reads failed, erasure's empty create-only PUT destroyed a live table, and a replaced owner acknowledged a `DEL` that was lost.

## Cause

That release skips `If-Match` and `If-None-Match` if it cannot read the object's metadata. Erasure sent its fence also for objects that a manifest named, and a successful swap was the only proof of ownership for a write.

## Fix

A fence is sent only after a HEAD request finds the object absent.

[Rule M4](../../docs/design/protocol.md#manifests): after its swap, an owner asks its witnesses as for a read. If no quorum answers within 100 ms, it swaps the namespace's manifest once more,
which an activation excludes. After a stream's commit, a HEAD request that finds no claim suffices; swaps there delayed the failover of a cut-off node by about 0.3 s. A successor checks its claim and the seal after the revocation, so it finds every commit that the witnesses confirmed.

Before that second swap, and after an activation, a node also looks for a later manifest in the other object. That covers a store which ignores every condition of one node.

The protocol still assumes atomic conditions. Two ignored ones beside failing reads, or those of two competing nodes, can lose a write, so the manual still lists the release as unsafe.

## Cost

One HEAD request for each unresolved upload in an erasure cycle, and up to four for each takeover. Each commit waits for a round trip to the witnesses.
Without a quorum of them, it waits for up to 100 ms and a HEAD request for each namespace, and a direct commit also for a second swap. A commit that just precedes a failover can now get `INDETERMINATE`.
