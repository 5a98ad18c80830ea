# A torn registration, or a wrong 404, made a starting node discard its rollback guard

- ID: 0.3/guard-404
- State: fixed
- Found by: an independent model tester of the core
- Test: `lost_registration_does_not_discard_the_guard` in `crates/tierkv-cluster/tests/cluster/rollback.rs`; the model `copy tests`

## Symptom

A restarted node logged that its cache directory "last served a copy of this bucket", although no copy existed. All four cases followed torn or corrupted uploads.
In the test, such a node then served the deleted keys of a restored bucket, because its older peer had not learned of the deletes.

## Cause

[The check for a copy](rollback-guard-shared-with-copy.md) took any registration that did not name the directory's last process as evidence that this process had run elsewhere.
That included a damaged one, one that got a wrong 404, and one that a later process had rebuilt before it crashed.

## Fix

At an equal or unknown location, the node [never discards its commits](older-peer-discards-guard.md) (T5).
At another location, a listed registration that gets 404 makes the start retry, because it may name the former location.

## Cost

A node keeps the commits of a test copy, and stops the original's owners, if the copy had the original's location or an earlier release ran the test.
Empty the cache directory after a test.
