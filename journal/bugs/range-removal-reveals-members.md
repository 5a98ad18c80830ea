# A user without the read right read members through range removals

- ID: 0.3/stress-11, 0.3/connectors-9
- State: fixed
- Found by: two independent model testers, of access rules and of clients
- Test: `reads_and_writes_need_their_own_rights` in `crates/tierkv-server/tests/server/access_rules.rs`

## Symptom

A script removed a range, and raised the count as its error, which undid the removal. A binary search gave a member of 16 digits and its score. With a probe member, `ZREMRANGEBYRANK` gave a score in 20 calls.

## Cause

The three removals by range counted as writes that reveal only sizes.

## Fix

They need the read right too.

## Cost

A user that trims a sliding window needs its prefix in `read_prefixes`.
