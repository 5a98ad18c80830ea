# A user without the read right read members through range removals

- ID: 0.3/stress-11
- State: fixed
- Found by: an independent model tester of access rules
- Test: `reads_and_writes_need_their_own_rights` in `crates/tierkv-server/tests/server/access_rules.rs`

## Symptom

A script removed a range, and raised the count as its error, which undid the removal. A binary search gave a member of 16 digits and its score.

## Cause

`ZREMRANGEBYSCORE` and `ZREMRANGEBYLEX` counted as writes that reveal only sizes.

## Fix

Both need the read right too.

## Cost

A user that trims a sliding window needs its prefix in `read_prefixes`.
