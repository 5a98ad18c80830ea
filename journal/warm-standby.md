# A standby whose cache can answer reads

## Problem

Replica reads keep a 200-row fetch under 5 ms only if the replica misses about 0.1% of the rows (a queueing model). In 0.2.0 a standby could have answered 9 to 19% of the reads.
It refreshed every 30 s, deleted replaced segments before it loaded the new ones, and chose rows by heat summaries, which can be hours old at full size.

## Prototypes

Four nodes with 40 MiB of hot rows and a 120 MiB cache on tmpfs, Zipf 0.8, and a hot set that turns over hourly. One run each.

| Prototype | Misses beyond the owner's, % | Download, MB/s per node |
|---|---|---|
| Only the feed of batches | 1.28 | 1.95 |
| Read the old tree until the new one is warm | 0.29 | 1.87 |
| Also, the owner sends newly read keys | 0.03 | 1.77, with five times the GETs of the next |
| Instead, it sends those rows | 0.05 | 1.26 |
| Also, new files are copied from old files and the feed | 0.03 | 0.01 |

A fixed share of 54% for standbys cut their misses under new keys to 0.03%, but raised the owner's from 0 to 0.39%.

## Choice

The owner reports only facts about immutable segments: a newly read row with its segment's ID, and the positions and levels that it has cached of each new segment. So no report can make an answer wrong, and a purge refuses late ones as it refuses any late insert.

- New segments are downloaded. The local copy gained little in misses, and has to infer which version a segment holds, where a mistake is a stale value. It was not built.
- A successor does not read the old tree. The replica is normally one flush or merge step behind at most, and keeps loading during the takeover. The successor inherits its filters.
- The standbys' share of 50% needs evidence. Levels cannot give it, because a row that was read once does not age while space remains. So each node simulates an LRU cache on a sample of positions.
  The share holds while at most 2 of 4,096 repeated reads would miss in 41% of the SSD and hit in all of it. After a restart, the evidence has to be collected again.
- One read in 128 is sent as a sample. A miss counts unless the owner reports within 2 s that it fetched that row too.

## Results

`tierkv bench tiers --direct --ssd-size 60MiB --ssd-scale 2 --turnover-period PERIOD`: three nodes with 40 MiB of hot rows each. These are single runs of development builds on four cores of a busy machine.

| Version and load | Misses in successive phases, % |
|---|---|
| First version; 480 namespaces; 20 minutes; a shared disk that was bypassed 29 times | 0.03 to 4.8; 7.0 in a backfill |
| New rows displace colder standby rows, and a load that yields does not adopt its tree; 30 minutes; tmpfs | 0.55, 0.05, 0, 0, 0, 0, 0.38, 1.46, 0.66, 1.44, 0.48, 0.06; 0.03 in a backfill, 0.04 after it |
| Current: the owner's garbage is dropped before hot standby rows; 36 namespaces; 10 minutes; tmpfs; phases of 18 s, not 40 | 0.44, 0.22, then none of 74,408 samples in six phases; 0.10 in a backfill, 0.02 after it |

The loads differ, so the table does not give each change's own gain. The owner's misses stayed at 0.12 to 0.13% when the second run's share began.
That run's misses began when the rows that had ever been read filled the cache, while 9% of it held the owner's dead rows. We had assumed that the share would begin before that.
With a full cache, owner and standby each keep about half, and evict different cold rows. We infer that this causes the remaining misses. The last run evicted read rows only from its backfill on, so it says little about that state.

With 1 GB of hot rows on each node, one run of a release build on an idle host missed the floor of 0.1%: 0.39, 0.13, 0.11 and 0.21% in four phases of 30 s, while the owners' misses rose from 0.11 to 0.78%.
The options were `--direct --node-cores 3 --namespaces 36 --ssd-size 1536MiB --ssd-scale 2 --turnover-period 1h --backfill-size 0 --steady-phases 4`.

### The cause of those misses

A debug build logged each counted miss, and whether the owner then reported that row as read for the first time, from its SSD. The options were the same, apart from `--ssd-size 300MiB --turnover-period 12m --share-cpus` and caches on tmpfs.

| Phase of 30 s | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| The owners' misses, % | 0.55 | 1.29 | 1.72 | 2.06 |
| The standbys' further misses, % | 0.13 | 0.28 | 0.26 | 0.22 |

**All 63 misses among 28,333 samples were first reads.** An owner fills its spare space with rows that nobody has read, and a moving hot set then finds some of them by chance. Its standby had every sampled row that had been read before.
Both together missed less than a cache of the most popular rows would, 3.39%. The larger run was not repeated with that log.

To meet the floor, a standby would need the same unread rows, which only an SSD of both copies' whole size has room for. Or the owner could leave its spare space empty, which would turn its hits into misses.
We changed neither. After a failure the counter also includes substitute standbys, which load nothing for [three minutes](placement.md#standbys-after-a-failure).

The wrong guesses were lost reports, a race with compaction, and false positives of the filters.
