# `--trust-logs` ignored a gap in the logs of a stream, and erased keys returned

- ID: leads-6
- State: fixed
- Found by: an independent model tester that followed the other testers' leads
- Test: `missing_log_before_a_stored_one_makes_every_key_uncertain` in `crates/tierkv-admin/tests/admin/lost_stream_logs.rs`

## Symptom

With both stream manifests and one old log lost, all later commits were undone, with status 0.

## Cause

The repair used the takeover's rule, for which the logs after a gap were never acknowledged. That holds only if the manifest is intact.

## Fix

With a lost stream manifest, a namespace is uncertain as a whole if its batches have a gap, or a log is missing between its last batch and a later log. Namespaces are repaired before the stream, so that a repeated repair sees the same evidence, and `--namespace` cannot omit an affected one.

## Cost

Such namespaces return `CORRUPT`, also if the missing log held none of their writes.
