# The rollback guard accepted a copy from before a drop or a restore

- ID: 0.3/heads-2
- State: fixed
- Found by: an independent model tester of manifest heads
- Test: `later_stream_batches_do_not_hide_that_a_copy_lacks_a_drop` in `crates/tierkv-cluster/tests/cluster/rollback.rs`; `ChangeKeepsAttachment` in the model `rollbacks`

## Symptom

The bucket was copied beside steady writes, and `tierkv drop` ran. All nodes crashed 3 s later, and the copy was put back beside the newer objects. Nodes whose guards were saved after the drop served 50 of 50 dropped keys.

## Cause

The guard compares one number: swaps plus stream batches. The saved number is up to 1 s old, so the stream batches of that second made up for the swaps of the drop, which has no log to adopt.

## Fix

Rule C10. After a change without a log, the namespace detaches. Its later batches have another attachment number, and the guard counts only those of the head's own attachment.
A node reads the head again before it refuses, because a running owner may have attached again in between.

Saving the guard more often would only shorten the window.

## Cost

Two more swaps for each namespace and operation, and two to attach again. The guard still knows only what it has saved, so a drop needs about a second. Owners of 0.3.0 do not detach.
