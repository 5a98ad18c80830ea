# `repair --apply` and `node forget` missed a healthy 0.1.0 node from a machine that reached only the store

- ID: test-tools-14
- State: fixed
- Found by: an independent model tester of the tools
- Test: `forget_refuses_a_process_of_a_release_without_a_limit` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`

## Symptom

Both commands succeeded while the node served clients.

## Cause

Release 0.1.0 does not answer the challenge in its registration, and silence counted as a stop.

## Fix

`repair` needs [proof of the exit](forgotten-node-serves-stale-reads.md). So does `node forget` for such a node, unless the operator states the exit. Until 0.3.0 it replaced the registration by damaged bytes, which a running 0.1.0 node rewrites.
An empty record was tried first, but that release does not take it for damage.

## Cost

None
