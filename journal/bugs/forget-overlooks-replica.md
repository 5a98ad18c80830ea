# `node forget` overlooked a term's replica, which then returned a deleted key

- ID: 0.3/core2-3
- State: fixed
- Found by: an independent model tester
- Test: `forget_refuses_an_omitted_process_that_only_a_term_names` and `stop_check_fails_for_a_process_that_its_registration_omits` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`

## Symptom

A torn registration omitted a cut-off replica. `node forget` exited 0 at once, the owner acknowledged a `DEL`, and the replica returned the value.

## Cause

The list of a manifest's processes lacked those of its term. The tools' check that no node runs had a second, shorter list, and did not look for omitted processes.

## Fix

Both use one list, with the term, and both refuse for a process that its registration omits.

## Cost

After a lost registration, `repair` can need `node forget --exited` first.
