# `--trust-logs` gave up every attached namespace for one flipped bit

- ID: leads-5
- State: fixed
- Found by: an independent model tester that followed the other testers' leads
- Test: `corrupt_log_affects_only_its_keys_if_its_directory_is_intact` in `crates/tierkv-admin/tests/admin/lost_stream_logs.rs`

## Symptom

One damaged log behind a stream's manifest made all keys of all its namespaces `CORRUPT`, for good.

## Cause

The repair did not look into the damaged log.

## Fix

If the log's directory passes its checksum, its batches are adopted like those of any damaged log: only the keys of damaged blocks fail, until the log reads again. Without the directory, a namespace stays uncertain unless a later log continues its batches. Withdrawing the range without applying the log was rejected, because the log may be acknowledged.

## Cost

None
