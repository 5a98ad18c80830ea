# A read showed an expiry 1 ms before a queued TTL, and then the old row

- ID: engine-6
- State: fixed
- Found by: the simulation, in 1 of 7,400 seeds
- Test: `write_that_sets_an_expiry_time_precedes_the_millisecond_of_that_time` in `crates/tierkv-server/tests/server/expiry_order.rs`

## Symptom

A queued write gave a field the expiry time 3665, and a read behind it saw the field. Another client saw a field of the time 3664 expired, and then the row without that write.

## Cause

Data is alive in the millisecond of its expiry, so the requests counted as valid until 3665. But a write that sets the current time as an expiry time deletes at once.

## Fix

A queued request counts as valid only until the millisecond before the expiry that it used.

## Cost

None.
