# Beside a backfill, every redirected redis-py write got `UNAVAILABLE`

- ID: engine-1
- State: fixed
- Found by: a model developer's review
- Test: `direct_port_refuses_writes_without_a_redirect` in `crates/tierkv-server/tests/server/ports.rs`, since [the direct port refuses these commands](../write-routing.md)

## Symptom

Once redis-py had written 65,536 keys on the new owner within 5 s, it refused resent writes of all other keys too.

## Cause

The [order check](shared-redis-py-splits-pipeline.md) kept one time for all writes that did not fit its table.

## Fix

Those keys go into Bloom filters, which keep them for 5 to 10 s.

## Cost

Up to 4 MiB while the table overflows. By calculation, at 60,000 keys a second one redirected write in 20,000 is still refused without cause.
