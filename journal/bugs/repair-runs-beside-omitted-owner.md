# `repair` ran beside a cut-off owner, which then returned a deleted key

- ID: 0.3/tools3-5
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `stop_check_refuses_a_rebuilt_registration_while_a_head_is_unreadable` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`; the expected failures `known_bug_stop_check_refuses_*` in that file

## Symptom

A replacement's torn registration omitted a cut-off owner, and both manifests of its namespace were lost. `repair --drop-damaged --apply` passed its check that no node runs. The old owner then returned a key that the new one had deleted.

## Cause

The check took an unusable head for one that names nobody. [The same mistake](forget-skips-unreadable-heads.md) had been fixed only in `node forget`.

## Fix

A registration records that it replaced a damaged or lost object, and its successors inherit that until an operator states their exits. Beside an unusable head, the check refuses such a node (V6).
Refusing every node would have made each repair of a manifest need `node forget --exited` for the whole cluster.

## Cost

The mark needs the feature `BucketHistory`, so earlier damage has none. Nor has a registration that was deleted from outside, if a new machine registers before any peer has replaced it.
