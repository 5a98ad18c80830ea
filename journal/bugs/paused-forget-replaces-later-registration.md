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

The command only puts the former record back, and searches the heads for an omitted process again before it writes (V6). A record that any update puts back no longer states that all unlisted processes have exited.

`--exited` and `--former-processes` are statements of the operator. They must stay true until the command ends.

## Cost

One more upload and a read of every head after a torn upload.
