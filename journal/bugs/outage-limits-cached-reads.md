# An outage ends cached reads after two hours, fails reads of renewed keys, and keeps nodes from starting

- ID: 0.3/N41
- State: no fix exists
- Found by: a review of the guarantees against the requirements
- Test: `read_that_waits_for_a_queued_renewal_fails_no_cached_read` and the expected failure `known_bug_read_of_a_key_with_a_queued_renewal_succeeds_in_an_outage` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`; the expected failures `known_bug_cached_reads_continue_beyond_the_limit` in `crates/tierkv-cluster/tests/cluster/forgetting.rs` and `test_known_bug_node_that_starts_in_an_outage_serves_its_cached_rows` in `tests/known_bugs/test_outages.py`

## Symptom

Each of these gives an error, and no wrong answer.

## Cause

In each case, the node receives the same messages in two histories that need different answers.

| Case | One history | The other |
|---|---|---|
| The stored expiry of a key has passed, and its renewal is queued | The renewal commits, so the key never expired | The node crashes, so it did |
| An owner and its witnesses have not reached the store for `outage_read_limit` | The store is down | They are cut off, an operator has forgotten them, and a successor has deleted the key |
| A node starts without the store | Its cache files are current | It was replaced, or the bucket was restored or deleted |

## Fix

None. Any answer to the first read is wrong in one history. Without the limit of the second, `node forget` could never safely end its wait for silent machines; the limit is a setting, and six times the required outage by default.
A new process has no cached read to keep: its witnesses know only its predecessor, and it becomes an owner only by a swap.

## Cost

None.
