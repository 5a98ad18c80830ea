# An old copy at another location is served, although nodes that joined after it remember later deletes

- ID: 0.3/failover-check-2
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_copy_from_before_a_scale_out_is_refused_at_another_location` in `tests/known_bugs/test_rollbacks.py`

## Symptom

A copy from before a scale-out was restored under another prefix. A node with a new disk started first, and served the deleted keys. The nodes that remember the deletes refuse to start, but do not stop it.

## Cause

A node without a registration, whose cache directory has commits from another location, looks like a spare machine that has tested a copy.

## Fix

The first version of [the guard](first-node-serves-restored-bucket.md) let such a node stop the owners. That stopped a healthy cluster when a spare joined (0.3/guard-check-1). Discarding its commits hid the rollback without any error. It now refuses to start, which names the conflict.
