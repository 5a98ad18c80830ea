# Beside a lost manifest, `node forget` needs `--exited` even after a clean stop

- ID: 0.3/guard-check-3
- State: open
- Found by: an independent model tester of [the check of omitted processes](forget-skips-unreadable-heads.md)
- Test: the expected failure `known_bug_forget_accepts_a_cleanly_stopped_node_while_a_head_is_unreadable` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`

## Symptom

Three nodes stopped cleanly, and both manifests of one namespace were corrupt. `node forget` exited 1, and asked for `--exited`. 0.3.0 exits 0.

## Cause

A node's first registration replaces a missing object. That may have been deleted while its process still runs, and only the heads would name that process.

## Fix

Two were examined, and neither was kept.

- Exempt a registration without [the mark of a rebuilt one](repair-runs-beside-omitted-owner.md). Built, it ended this refusal, but a forgotten process then returned a deleted key: a deleted object that no peer has replaced yet leaves no mark. `forget_refuses_after_a_deleted_registration_while_a_head_is_unreadable` tests that case.
- Read every head before a first registration, and record the result. That is safe, but costs three GETs for each namespace and new node, or 120,000 when 40 nodes start with 1,024 namespaces.

## Cost

None. After a clean stop `--exited` is true, and `repair` needs no `node forget`. A silent machine must be known to be off.
