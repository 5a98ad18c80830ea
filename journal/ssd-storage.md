# SSD storage: one file per segment

## Problem

A full node caches 224,000 segments. A file for each needs descriptors, inodes and a directory listing at the start, and files past the
descriptor limit were read on a thread pool, at 111 to 145 µs each. The alternative is regions in a few preallocated files.

## Options

`experiments/cache-storage/storage.c` has both layouts without the cache around them: 224,000 segments of 16 KiB, on ext4 with `discard`,
on the virtio disk of an idle 8-core virtual machine. The count is real; the sizes are not, so no extent tree is deep. Reads and latencies are three alternating runs.

| Measure | Files | Regions of one file |
|---|---|---|
| Creation, 16 threads | 15.9 s | 9.4 s |
| Listing, after a reboot / after a restart | 4.9 s / 0.5 s | None, but an allocation map must be loaded |
| Opening every segment with two reads | 11.1 s | 12.0 s |
| Kernel memory | 330 MB | None |
| CPU per read, in batches of 16 | 8.7 to 9.9 µs over 16,000 open files | 6.0 to 6.7 µs |
| The same, opening the file for each read | 12.9 to 14.7 µs | |
| Read p99 beside 32 MB/s of rewrites that free the old bytes | 0.59 to 0.83 ms | 1.07 to 2.26 ms with hole punching |
| The same, overwriting in place | | 0.59 to 1.08 ms |

Without writes the p99 was 0.32 to 0.81 ms.

## Choice

Files stay. Regions save 3 µs per read, which is 0.03 cores at 10,000 reads/s. We expected them to win on latency and restart too, and
they did not. Erasure must free a deleted segment's bytes, and punching holes disturbed reads more than deleting files did. Regions also
need a crash-safe allocation map, in which a lost entry leaves deleted rows on the disk; with files, the directory is that map.

Descriptors no longer matter much. A file past the limit is opened on the reading thread with `RESOLVE_CACHED`, which cannot block,
and is then read like any other. Encryption fits as well: each version of a file has a nonce, from which a key can be derived, and all
checksums go through one type. The level slot and the log are overwritten, so their frames will need nonces of their own.

## Nothing scans the files

Each eviction listed all files under one lock: 4.5 ms at 30,000 files. Now the totals by level are updated with each change, and an aging
only advances a counter that each file applies when it is next used. Eviction samples 256 files, keeps the best 32 as candidates, and stops
once one is as good as the average. An ordered index of the files was not built, because every aging would change all its keys.
Only the start and the shutdown of a process visit every file.
