# `repair --apply` and `node forget` missed a healthy 0.1.0 node from a machine that reached only the store

- ID: test-tools-14
- State: fixed
- Found by: an independent model tester of the tools
- Test: `tools_detect_a_legacy_node_that_only_reaches_the_store` in `crates/tierkv-cluster/src/membership/legacy_tests.rs`

## Symptom

Both commands succeeded while the node served clients.

## Cause

Release 0.1.0 does not answer the challenge in its registration, and silence counted as a stop.

## Fix

`repair` needs [proof of the exit](forgotten-node-serves-stale-reads.md). `node forget` replaces such a registration by damaged bytes, which a running 0.1.0 node rewrites.
An empty record was tried first, but that release does not take it for damage.

## Cost

None
