# A node's memory grows a little after its write queue is full

- ID: outage-memory
- State: fixed
- Found by: the outage scenario with 40 processes on one machine
- Test: `failed_flush_builds_no_further_segment_until_the_outage_ends` in `crates/tierkv-engine/tests/engine/outages.rs`; `tierkv check --scenario outage --nodes 40 --write-queue-limit 200MB --threads 4`

## Symptom

In one run of `d304b9e3` on 16 cores, the worst node grew by 16.0 MB in the 18 minutes after its queue was full. The scenario allows 14 MB. Its whole growth was 194 MB, and every other condition held.
An earlier build had 12.1 MB against 11, with queues of 100 MB and an outage of 100 s. With queues of 1 GB on 40 machines, the condition held.

## Cause

Five nodes at the same rates per node grew by 13.6 MB, in steps of 2 to 11 MB. A profile of the page faults with full queues had `SegmentBuilder::add` first, and then the buffers of sockets and links.

A flush or compaction that had failed built its segments again for each retry, throughout the outage. The allocator kept all freed memory, so each new overlap of such attempts raised the resident set for good.

## Fix

- After a failure, flushes and compactions wait until the store answers an upload (`maintenance/outage_wait.rs`). If no commit finds that out, a probe does.
- During an outage, the allocator returns freed memory at once. Alone, that would turn the steps into spikes.

The same scenario then passed on 20 cores. With full queues, the worst node grew by 0.5 MB.

## Cost

More page faults during an outage and its drain. Without commits, a flush resumes up to about 5 s after the outage.
