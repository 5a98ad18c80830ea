# The limit of changing large values

## Problem

Sixty sorted sets of 100,000 members, changed 1,000 times a second in all, collapsed a node of 1 GiB: 5% of the changes succeeded, and writes of other keys failed too. We had blamed only the row cache. There were five causes:

| Cause | Change |
|---|---|
| The member index was a B+ tree of general entries, and took half of a member's 80 bytes | Hash buckets of 12-byte entries |
| Each batch with an edit reserved the whole value in the write queue, so 24 windows filled it | It reserves the copied pages. Changing values may instead borrow a third of the queue |
| A value beyond the memory was loaded, converted and logged whole for each change, and made flushes due | It is refused. The refusal is remembered, so the next one loads nothing |
| The copies of a flush or a merged log filled the memtables' pool, which made all other flushes due | They count in the write queue, and large flushes run one at a time |
| Values that had stopped changing kept their loan, so the namespace without one flushed again and again | Namespaces with idle pages flush first |

## Which changes to refuse

The options were compared by argument, and only the last was built.

| Option | Fault |
|---|---|
| Refuse once the dirty pages fill the memory | It refuses a bulk load, and rare changes of many values, which both work |
| Limit the rate of whole-value rewrites | Every value fails at times, and the node converts values all the time |
| Log only the edit after a load | Takeovers and replicas would [read runs to replay a log](merged-logs.md#options). Each change would still load 4 MB |
| **Limit the values that changed within 2 s** | The admitted values stay, whatever their importance |

The limit is three quarters of the row cache, at most 512 MiB, and a third of `write_queue_limit`. A dirty value does not count during its first 2 s of changes, so a load is not limited.
Rare changes of any number of values are admitted at half of the limit per second, which on a node of 1 GiB is about what its core can rewrite. A key can always be deleted or replaced.
