# `CORRUPT` outlasted wrong 404s by seconds

- ID: K12
- State: fixed
- Found by: an independent model checker of the guarantees
- Test: `keys_are_not_corrupt_a_second_after_wrong_replies_end` in `crates/tierkv-engine/tests/engine/unreadable_logs.rs`

## Symptom

After a takeover during wrong 404s, keys returned `CORRUPT` although the logs were readable again.

## Cause

Lookups trusted a provisional run until its next reread, which came after up to 30 s, and until the rebuilt run was published.

## Fix

A lookup returns `CORRUPT` for a provisional run only if a reread that started within the last second has failed. Otherwise it requests one, and gets `UNAVAILABLE` if that succeeds or is late. `tierkv check` allows 2 s for logs as for tables, instead of 30 s.

## Cost

A lookup of such a key can wait for a reread, and gets `UNAVAILABLE` if the lost logs take longer than `read_timeout` to check. While such keys are read, rereads run for up to half of the time.
