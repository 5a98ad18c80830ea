# A takeover discarded the commit times of a stream

- ID: reading-2
- State: fixed
- Found by: a model's review of the causes of other bugs
- Test: `successor_inherits_the_commit_times_of_a_stream` in `crates/tierkv-engine/tests/engine/ledger_times.rs`

## Symptom

After a crash, old deletes counted as late as the takeover, so a restore dropped rewritten keys.

## Cause

The activation took its ledger state from the claim, which lacks the stream's times.

## Fix

A successor keeps the commit times that the stream has recorded.

## Cost

None
