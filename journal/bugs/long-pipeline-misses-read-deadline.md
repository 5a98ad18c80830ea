# In a long pipeline, a cold read can fail late, or fail because another one did

- ID: 0.3/N40
- State: no fix exists
- Found by: the design of [the read deadline](../read-deadlines.md)
- Test: the expected failures `known_bug_cold_read_behind_a_long_pipeline_fails_in_time` and `known_bug_failed_read_fails_no_later_read_of_a_healthy_owner` in `crates/tierkv-server/tests/server/read_deadlines.rs`

## Symptom

One owner's downloads hang, and another's take 200 ms. A client pipelines thousands of cold reads of the second, and one of the first.

- If that read is the last, its error comes more than 2 s after its arrival.
- If it is the first, later reads of the healthy owner fail too, for up to 2.85 s.

## Cause

A read's time runs from the admission of the latest answered command, until a read fails. Then the whole backlog counts from its arrival (F7).

## Fix

Each half is the price of the other, for any rule. Replies leave in order, and a connection has a bounded number of loads. So a read that is admitted 1.65 s after its arrival has less time left than a load may need, and the node cannot know yet whether that load would succeed.

- If the node starts the load with its whole timeout, an error comes late.
- If it does not, it fails a read that would have succeeded. Doing that always would fail every pipeline whose loads take over 2 s in all.

The node starts the load while the connection has seen no failure, and refuses it afterwards. So an outage delays the errors of one window, and not of each.
[An attempt](slow-loads-fail-long-pipeline.md) to give more loads their whole timeout failed cached reads when an outage began, and was undone.

A client that needs both sends a few hundred cold reads at a time.

## Cost

None.
