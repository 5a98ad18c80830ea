# On the endpoint, an `EXPIRE` at the end of a long pipeline failed the reads before it

- ID: z-core-1
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `expiry_behind_a_long_pipeline_fails_none_of_its_reads` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

One slot got `HSET`, 400 cached reads of 60 kB and `EXPIRE`, over a link on which the replies take 5 s. About 200 reads got `UNAVAILABLE`. No release had this bug.

## Cause

Reads [end before the deadline of an expiry command behind them](read-separates-write-from-expiry.md). Each acknowledged reply of the connection renews that deadline, but the reads used its first value.

## Fix

The reads use the renewed deadline.

## Cost

None.
