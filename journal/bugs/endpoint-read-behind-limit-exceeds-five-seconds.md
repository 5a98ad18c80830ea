# In an outage, a busy endpoint connection with cold reads and writes got replies after up to 6 s

- ID: x-core-3b
- State: fixed
- Found by: a developer, with an independent model tester's streaming load
- Test: `cold_read_behind_the_read_limit_in_an_outage_ends_within_five_seconds` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

One connection streams writes with their `EXPIRE`s, cached reads and cold reads without waiting. In an outage, some of its replies took 5.4 to 5.5 s. The limit is 5 s.
Connections without cold reads kept the limit.

## Cause

Reads wait for up to 4.5 s behind the writes of their slot. Once 512 do, later commands are not admitted, and a cold read among those then gets all of `read_timeout`. Later replies wait for it.
The test shows this chain. It is not proven to be the only one: after the fix, three runs on a loaded machine had maxima of 4.87, 5.09 and 5.62 s. In the last, the cluster port took 5.51 s too.

## Fix

While commits time out, a read that has waited for admission for over `write_timeout` ends its load 4.8 s after its arrival, like [one behind a write](endpoint-expiry-exceeds-five-seconds.md).

## Cost

For `write_timeout` after an `INDETERMINATE`, such cold reads of the connection have less time, or none. Cached reads are not affected.
