# A small SSD cache briefly exceeds `disk_cache`

- ID: 0.3/storage-1, 0.3/forward-check-4
- State: partly fixed
- Found by: an independent model tester
- Test: `copy_without_space_on_the_disk_goes_through_the_write_buffer`, `file_is_not_copied_without_space_on_the_disk_or_in_the_write_buffer` and the expected failure `known_bug_first_rows_of_many_segments_fit_a_full_cache` in `crates/tierkv-cache/src/ssd/tests/eviction.rs`, and `test_small_ssd_cache_stays_within_disk_cache` in `tests/known_bugs/test_memory.py`

## Symptom

With values of 15 MB, a cache of 48 MiB peaked at 113 to 150% of its size. One of 1 GiB peaked at 101%.

## Cause

The space for a rewrite's copy is capped at a sixth of the cache, but a larger copy was admitted anyway. The space of a deleted file was also reused before it was freed.

## Fix

A write now waits until the blocks of deleted files are free, if it needs them, and reserves space for the rows that it keeps because they are hot in RAM.

A larger copy reserves the missing space. If that is not free, the new version is built in the write buffer of compactions, and stored after the old file is deleted. Lookups use it from RAM meanwhile.
The merge of a log also closes its handle first, which had kept the old blocks allocated: the tester's case peaked at 120% before that, and at 60% after.
A file that fits neither is not copied; eviction deletes it whole.

Three attempts without that buffer had failed:

- Refusing every copy that does not fit deleted whole files of hot rows, and two eviction tests lost their hits.
- Allowing a copy up to 110% still lost them in one of those tests.
- Keeping up to half of the cache free for the largest file lost hits in five tests of small caches.

**Still open.** Another tester's cache of 16 MiB still peaks at 16.5 MiB, and one of 32 MiB at 31.8. That run was not traced.
The expected failure shows one remaining cause: an insert reserves only its bytes, but a segment's first one also creates a file of several pages. Reserving those was not tried.

## Cost

If the file system frees blocks slowly, a full cache takes new rows more slowly. A crash during a replacement through RAM loses that cache file.
A full cache loses the hot rows of a file that exceeds both a sixth of `disk_cache` and that buffer, which has 2.5% of `memory_limit`.
