# A small RAM cache evicts a few hot rows beside a backfill

- ID: fleet-2
- State: open
- Found by: the outage scenario on 40 machines
- Test: none

## Symptom

With a RAM cache of 18 MB, three times the hot rows, 10 to 13 of 40,000 reads/s got `UNAVAILABLE` throughout the outage. No answer was wrong.

## Cause

A sweep 14 minutes into the outage found 81 of the 240,000 hot rows in neither cache, 67 of them in three namespaces. The store fetches of two nodes accounted for the errors.
All 81 were among the first 52% that each warm pass reads, so they had waited longest for their next read. The error rate was nearly the same in the first second, so most were evicted before the outage.

Read in the code, and not confirmed: a row leaves probation only if it is read there or finds its ghost, and a resize clears the ghosts. A flush turns up to 5 MB of backfill into rows on probation at once, and their share is 1.8 MB.
The hash tables of queued rows also count against `memory_cache`, about 11 MB for a full queue. That may explain the rise from 10 to 13 errors a second.

## Fix

None yet. The scenario's SSD cache is as small as the hot rows, so it does not hold them either.

With 40 processes on one machine, one row was uncached on its owner. Its replica answered most reads, and 13 failed in 20 minutes. That run was stopped before its report, and a sweep for that row had added cold reads.
The scenario now repeats its warm pass until one has no RAM miss, so it no longer shows this. The next run had no failed cached read. An independent reviewer confirmed that its conditions are unchanged.
