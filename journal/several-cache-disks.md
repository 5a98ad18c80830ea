# Several cache disks on a node

## Problem

Only the number of reads for each disk moved the roofline of a fetch: its median was 1.37 ms with 80 reads, and 3.74 ms with 160. Storage machines have up to eight SSDs, and a node could use one directory.

## Options

| Option | Result |
|---|---|
| Require RAID 0 | It needs root on the host, and the node would still keep only 96 lookups in flight for all disks together |
| One cache for each disk, by namespace | A failed disk would affect only its namespaces. But namespaces differ in heat, so space would be wasted, and every total that eviction and warm-up use would be split. Not built |
| One cache, whose files are spread by a hash of their names | Chosen. It is one implementation of `Disk`, and the limits on reads and transfers in flight grow with the number of disks |

Rendezvous hashing keeps the files of existing disks when one is appended to the list, apart from its own share. A file on the wrong disk is deleted at the start.

## Erasure

A disk that leaves the list keeps its rows. So the cache's location and its ID each combine those of all directories, and any change keeps erasure pending until an operator confirms that the former files are gone.
That includes an added disk, where it is not needed, because a registration holds only the combined values. A purge lists and syncs every disk, and fails if one does.

## A hung disk

With shared permits, one hung disk soon held them all, and the whole cache was bypassed. Now each disk has its own permits, health and submission threads, so the others keep serving lookups.
Writes to all disks still pause, because eviction and the write buffer take files in one order. A node whose disk stays slow gives its namespaces away.

## Not measured

The test machines have one disk. On simulated disks, two serve twice the reads in flight.
