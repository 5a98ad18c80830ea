# A large log that no manifest named blocked every takeover on a slow link

- ID: commit-4
- State: fixed
- Found by: an independent model tester of the write path
- Test: `large_log_that_no_manifest_names_is_adopted_on_a_slow_link` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

After a crash between the upload of a 32 MB log and its swap, the namespace stayed unavailable at 100 Mbit/s.

## Cause

The log's length was unknown, so its download had the timeout and the hedges of a small object, inside a step of 20 s.

## Fix

The takeover first asks for the length with a one-byte GET, and then downloads under [the rules for large logs](large-upload-never-finishes.md), outside that step's limit. The whole download of a damaged log uses its length too.

## Cost

One more round trip in a takeover that finds such logs, and one more GET for each.
