# In an outage, a write to an owner that failed closed its connection

- ID: 0.3/N30
- State: fixed
- Found by: the fault benchmark, which counted 107,000 to 187,000 writes as lost with their connections
- Test: `crates/tierkv-server/tests/server/late_responses.rs`, and `test_write_to_an_owner_that_fails_in_an_outage_gets_a_reply` in `tests/known_bugs/test_connections.py`

## Symptom

The store hangs, and the owner of a forwarded write is killed. The entry node closed the client's connection instead of answering, so all of its other unanswered commands were lost too, and a library that resends them applied writes twice. Without the kill, the write gets `INDETERMINATE`.

## Cause

Rule F6 answered a lost write only once its owner had fenced the link, or a higher epoch was active. In an outage no node can take over, so neither happens. The test shows this close; that it explains the benchmark's counts is inferred.

## Fix

A forwarded write now expires 1.5 times `write_timeout` after its arrival, and its entry node answers `INDETERMINATE` after 1.6 times. The owner's existing deadline was no proof, for three reasons:

| Gap | Rule |
|---|---|
| The owner may have a longer `write_timeout` | The write carries that of its entry node |
| A suspension stops the monotonic clock | The expiry is on the boot clock. A suspension of over 0.1 s ends the link, so that its later writes get their whole time |
| The owner may pause after it has read its clock for a batch | It reads the clock again under the locks of the write's slot and keys |

A proof without a clock was examined and dropped. A3 refuses the lost write behind any conflicting one, if the two are ordered by times that the owner itself has reported. But it lets increments pass each other, and idle links would have needed another round trip.

## Cost

Eight bytes and one clock reading for each forwarded write.

The order of such a write now rests on the boot clock, as `node forget` does. If a hypervisor hides a suspension, the write can start after a later one, in the moment before the resumed owner learns that it was declared failed. The close did not prevent that either; it only made no statement.
So can a jump of the entry node's clocks. Both are [partly fixed](clock-fault-reorders-indeterminate-write.md).
An owner of 0.3.0 knows no expiry, so a lost write to it still closes the connection. The first version answered there too, and an independent model tester made a `SET` follow a `DEL` on such an owner with a longer `write_timeout` (0.3/forward-check-1). `write_to_an_owner_without_expiries_waits_for_its_response` and `unsettled_write_to_an_owner_without_expiries_closes_its_connection` test the entry node's side, with an owner whose registration lacks the feature. No test of the project runs that release's nodes.
