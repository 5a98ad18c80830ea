# A paused `node forget` forgot a later process, which then returned a deleted key

- ID: 0.3/core2-5
- State: fixed
- Found by: an independent model tester
- Test: `forget_does_not_take_a_later_damaged_registration_for_its_own_upload` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`, and the model's defect `ReplaceLaterDamage`

## Symptom

The command's upload was torn, and it was paused. The node started again and was cut off, and another start tore its registration. The command resumed and exited 0 without a wait.

## Cause

An update took any damaged object for its own upload, however much later. Torn objects can have equal ETags, so those prove nothing.

## Fix

A peer or tool puts the former record back only if it lists every process of that node that a head names (V7). Otherwise the registration counts as lost. A record that is put back no longer states that all unlisted processes have exited.

A first attempt put the record back, and then searched the heads as `node forget` does. It passed its test but not the tester's case: that search excuses a process with the record's cache directory, which is right only for an earlier one.

## Cost

A read of every head after a torn upload. If a head stays unreadable, the registration stays lost.
