# With a short erasure deadline, a late PUT outlives `complete`

- ID: K22
- State: partly fixed
- Found by: the project's own review of erasure
- Test: `erasure_outlasts_the_uploads_of_a_crashed_process` and the expected failure `erasure_with_a_short_deadline_outlasts_the_uploads_of_a_crashed_process` in `crates/tierkv-engine/tests/engine/store_assumptions.rs`

## Symptom

With a deadline below 16 hours, a PUT of a crashed process could create an object with erased data after the receipt was `complete`. Receipts are also late while the store refuses listings and deletions.

## Cause

A store may apply a request for 30 minutes. Erasure waited only a 32nd of the deadline for that, and cannot fence the random names of a crashed process.

## Fix

From a deadline of 4 hours on, erasure waits the whole 30 minutes. Below that, the wait would bring receipts close to the deadline or past it, so it is unchanged.

Late receipts have no fix: without listings and deletions, `pending` is the true answer.

## Cost

With a deadline between 4 and 16 hours, `complete` comes up to 23 minutes later.
