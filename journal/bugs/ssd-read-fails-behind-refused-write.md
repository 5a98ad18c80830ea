# In an outage, a read from the SSD failed between a refused write and an old one

- ID: n-tools-2
- State: fixed
- Found by: an independent model tester of the fixes
- Test: `short_load_between_a_refused_write_and_an_old_one_succeeds` in `crates/tierkv-server/tests/server/proxy_deadlines.rs`

## Symptom

On the endpoint, 14 of 240 such reads got `UNAVAILABLE`. No release had this bug.

## Cause

The reads [end before the write behind them expires](write-expires-behind-cold-read.md). Before a write of 2.5 to 2.6 s, that left a load no time.

## Fix

They have at least a thirtieth of `write_timeout`.

## Cost

Such a write can start 100 ms later.
