# After log uploads had hung, a large write blocked its namespace for as long again

- ID: test-repair-6
- State: fixed
- Found by: an independent model tester of the new request limits
- Test: `large_log_commits_soon_after_its_uploads_stop_hanging` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

With a log of 9 MB, writes resumed 110 s after a hang of 115 s. No release had this fault.

## Cause

[Each timeout doubled the next](large-upload-never-finishes.md), up to 16 times, because the store layer cannot tell a hung request from a slow one.

## Fix

Only the part of the timeout that depends on the length grows, and at most four times. A periodic hedge was rejected, because it would share a slow link.

## Cost

A hung upload of such a log is still repeated only after up to 5 s plus 1 s for each MB: 14 s for 9 MB, and 4 minutes at the size limit. It needs a link of 8 Mbit/s.
