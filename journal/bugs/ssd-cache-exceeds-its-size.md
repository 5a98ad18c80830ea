# A small SSD cache briefly exceeds `disk_cache`

- ID: 0.3/storage-1
- State: partly fixed
- Found by: an independent model tester
- Test: `file_of_over_half_the_cache_is_not_copied` and the expected failure `known_bug_copy_of_one_of_two_files_fits_the_cache` in `crates/tierkv-cache/src/ssd/tests/eviction.rs`, and `test_small_ssd_cache_stays_within_disk_cache` in `tests/known_bugs/test_memory.py`

## Symptom

With values of 15 MB, a cache of 48 MiB peaked at 113 to 150% of its size. One of 1 GiB peaked at 101%.

## Cause

The space for a rewrite's copy is capped at a sixth of the cache, but a larger copy was admitted anyway. The space of a deleted file was also reused before it was freed.

## Fix

A write now waits until the blocks of deleted files are free, if it needs them, and reserves space for the rows that it keeps because they are hot in RAM. A file of over half the cache is never copied; eviction deletes it.

**Still open.** The copy of a file of a sixth to a half of the cache can exceed `disk_cache`, by up to a third. Three attempts failed:

- Refusing every copy that does not fit deleted whole files of hot rows, and two eviction tests lost their hits.
- Allowing a copy up to 110% still lost them in one of those tests.
- Keeping up to half of the cache free for the largest file lost hits in five tests of small caches.

## Cost

If the file system frees blocks slowly, a full cache takes new rows more slowly.
