# With a short erasure deadline, a late PUT outlives `complete`

- ID: K22
- State: fixed
- Found by: the project's own review of erasure
- Test: `erasure_with_a_deadline_below_the_request_lifetime_outlasts_late_uploads` and `erasure_with_a_short_deadline_outlasts_a_repeated_upload_of_a_committed_ingest` in `crates/tierkv-engine/tests/engine/store_assumptions.rs`, `erasure_with_a_short_deadline_outlasts_the_uploads_of_an_abandoned_ingest` in `crates/tierkv-engine/tests/engine/erasure.rs`, and `erasure_with_a_short_deadline_waits_for_uploads_only_after_a_process_has_ended` and `erasure_with_a_short_deadline_waits_for_uploads_after_all_nodes_were_replaced` in `crates/tierkv-cluster/tests/cluster/erasure.rs`

## Symptom

With a deadline below 16 hours, a PUT of a crashed process could create an object with erased data after the receipt was `complete`. Receipts are also late while the store refuses listings and deletions.

## Cause

A store may apply a request for 30 minutes. Erasure waited only a 32nd of the deadline for that, and cannot fence the random names of a crashed process.

## Fix

From a deadline of 4 hours on, erasure waits the whole 30 minutes in each cycle. With any shorter one, it waits until that long after the last restart, `node forget` or expiry of an abandoned bulk import. A clean stop counts too, because it can abandon an upload. The first process of a node does not wait.

That time is the setting `late_upload_window`. The tests that expect a receipt within seconds of a crash, among them the simulation and `tierkv check`, set it to 0, and so run as before.

A repair or a committed bulk import can also exit with an unresolved upload. A receipt takes at least a quarter of the deadline, so that matters only below two hours. The manifest therefore records the last committed ingest. Until the window after its commit has passed, the owner confirms only an erased time that is a window and an ingest's lifetime old, so that frequent imports cannot stop all receipts.
A repair needs all nodes stopped, so the wait after a restart covers it. If they were all forgotten instead, the owner waits for the window after its own start.

Late receipts have no fix: without listings and deletions, `pending` is the true answer.

## Cost

With a deadline between 4 and 16 hours, `complete` comes up to 23 minutes later. Below 4 hours, no further receipt completes for 30 minutes after a restart, which can be past the deadline. After a bulk import, receipts take up to 30 minutes longer. Once a node was forgotten, a new node waits like a restarted one. An owner of an earlier release drops the record of the ingest. The deletion of the bytes does not wait.
