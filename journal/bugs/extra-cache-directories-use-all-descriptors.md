# With `extra_cache_dirs`, the cache can take every file descriptor

- State: open
- Found by: an independent model tester

## Symptom

With three directories and a limit of 512 open files, a node accepted no connection in two of two runs. With one directory it accepted all.

## Cause

`LocalDisk::new` gives each directory half of `RLIMIT_NOFILE`, which is meant for the whole cache.

## Fix

None yet; the directories should share their permits. Keep the hard limit above twice the number of cached segments, as the systemd unit does.
