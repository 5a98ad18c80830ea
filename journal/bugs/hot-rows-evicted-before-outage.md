# A small RAM cache evicts a few hot rows beside a backfill

- ID: fleet-2
- State: fixed
- Found by: the outage scenario on 40 machines
- Test: `backfill_does_not_evict_rows_that_were_read_once` and `queued_rows_do_not_evict_cached_rows` in `crates/tierkv-cache/src/ram/row_tests.rs`

## Symptom

With a RAM cache of 18 MB, three times the hot rows, 10 to 13 of 40,000 reads/s got `UNAVAILABLE` throughout the outage. No answer was wrong.

## Cause

A sweep 14 minutes into the outage found 81 of the 240,000 hot rows in neither cache, 67 of them in three namespaces. The store fetches of two nodes accounted for the errors.
All 81 were among the first 52% that each warm pass reads, so they had waited longest for their next read. The error rate was nearly the same in the first second, so most were evicted before the outage.

Two tests confirm two causes:

1. A row that had been read once shared its probation with the written rows. A flush adds megabytes of those at once, so the CLOCK hand turned twice and evicted it, although most of the cache held rows that nobody had read.
2. The hash tables counted against `memory_cache` with the buckets of the queued rows, about 11 MB for a full queue. So the outage itself evicted rows.

The scenario's SSD cache is as small as the hot rows, so it did not hold them either. `d304b9e3` hid the bug by repeating the warm pass until nothing missed.

## Fix

1. While rows that were only written hold a tenth of the cache, the hand evicts only those.
2. The cache pays 26 bytes of buckets for each row that is not queued. The write queue already reserves 128 bytes for each of its own.

The scenario has its two warm passes again.

## Cost

A backfill leaves fewer of its own rows in RAM. After a drain, the emptied buckets are uncounted until the hand has shrunk them.
