# With an erasure deadline below one hour, a late PUT outlives `complete`

- ID: K22
- State: partly fixed
- Found by: the project's own review of erasure
- Test: `erasure_with_a_short_deadline_outlasts_the_uploads_of_a_crashed_process` and the expected failure `erasure_with_a_deadline_below_the_request_lifetime_outlasts_late_uploads` in `crates/tierkv-engine/tests/engine/store_assumptions.rs`, and `erasure_outlasts_the_uploads_of_a_peer_that_is_restarted_or_forgotten` in `crates/tierkv-cluster/tests/cluster/erasure.rs`

## Symptom

With a deadline below 16 hours, a PUT of a crashed process could create an object with erased data after the receipt was `complete`. Receipts are also late while the store refuses listings and deletions.

## Cause

A store may apply a request for 30 minutes. Erasure waited only a 32nd of the deadline for that, and cannot fence the random names of a crashed process.

## Fix

From a deadline of 4 hours on, erasure waits the whole 30 minutes in each cycle. From one hour on, it waits until that long after the last start of a node or `node forget`. A clean stop counts too, because it can abandon an upload.

The same wait was built for every deadline. It made the expected failure pass, but 26 of the other 39 tests of erasure failed, because no receipt was complete within 30 minutes of a start. With such a deadline, waiting cannot keep both promises; below one hour, it delays even the first cycle of a new cluster. Fencing would need object names that a successor can predict, which was not tried.

Late receipts have no fix: without listings and deletions, `pending` is the true answer.

## Cost

With a deadline between 4 and 16 hours, `complete` comes up to 23 minutes later. Between 1 and 4 hours, it comes up to 30 minutes later after a start, which can be past the deadline.
