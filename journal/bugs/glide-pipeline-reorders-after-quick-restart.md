# When a crashed node returns, a GLIDE pipeline can undo its `DEL` without an error

- ID: o-serving-4
- State: open
- Found by: an independent model tester of the fixes
- Test: the expected failure `glide_write_that_is_redirected_after_a_move_fails_if_the_former_owner_overtook_it` in `crates/tierkv-server/tests/server/libraries.rs`

## Symptom

With restarts 0.3 s after a kill, at least 4 of 124,000 pipelines without a repeated write ran out of order, and left a wrong value without an error. Those ran 0.5 to 0.7 s after the node's return.

## Cause

GLIDE still sends commands to random nodes while the namespaces move back. A direct write at the former owner is not passed on to the successor, which then accepts an earlier write's resend.
The test shows that gap; that it caused these cases is inferred from their timing.

## Fix

Making the returned node report GLIDE's redirects, [as for ioredis](ioredis-redirect-is-not-reported.md), was tried. None of 99,000 pipelines was then seen out of order, but the runs were too few to prove an effect.
It was not kept, because it adds refusals, leaves that gap, and had no independent test. Closing the gap needs the former owner's recent keys in each move.

Use `ClusterBatch(is_atomic=True)`, or the endpoint.

## Cost

None.
