# Unreadable stream logs gave deleted and older values instead of `CORRUPT`

- ID: commit-1, leads-7
- State: fixed
- Found by: an independent model tester of the write path, and one that followed its leads
- Test: `failure_of_any_read_in_a_takeover_shows_no_older_value` in `crates/tierkv-admin/tests/admin/unlocated_batches.rs`

## Symptom

After a second attachment to one stream and a takeover with unreadable logs, deleted values were served, `ONCE` applied twice, and `repair --drop-damaged` showed erased values.

## Cause

A batch whose directory is unreadable gets the ID of the first unreadable log, which can be that of another batch. Damage filters were keyed by log ID, so the unknown batch got the other batch's keys. `verify` keyed its results in the same way.

## Fix

No filter is used for an ID that several entries have, in takeovers, rebuilds and repairs. `verify` checks each batch. Asserting unique IDs was rejected, because stored manifests have such entries.

Stored manifests are corrected by the next takeover or repair. A provisional run with such a filter is rebuilt before the owner serves. If the damage was already confirmed or dropped, merges may have mixed replaced versions with current ones, so that run and all older ones return `CORRUPT` until the operator rewrites or drops their keys. Once compaction has removed a dropped range, no evidence is left.

## Cost

None on a healthy store. A namespace that the bug has touched returns `CORRUPT` for more keys.
