# With `extra_cache_dirs`, the cache can take every file descriptor

- State: fixed
- Found by: an independent model tester

## Symptom

With three directories and a limit of 512 open files, a node accepted no connection in two of two runs. With one directory it accepted all.

## Cause

`LocalDisk::new` gave each directory half of `RLIMIT_NOFILE`, which is meant for the whole cache.

## Fix

All directories of a process share their permits. Test: `all_directories_share_one_limit_of_open_files`.
