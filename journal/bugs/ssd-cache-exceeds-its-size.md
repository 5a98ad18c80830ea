# A small SSD cache briefly exceeds `disk_cache`

- ID: 0.3/storage-1
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_small_ssd_cache_stays_within_disk_cache` in `tests/known_bugs/test_memory.py`

## Symptom

With values of 15 MB, a cache of 48 MiB peaked at 113 to 150% of its size. One of 1 GiB peaked at 101%.

## Cause

The space for a rewrite's copy is capped at a sixth of the cache, but a larger copy is admitted anyway. The space of a deleted file is also reused before it is freed.

## Fix

Not tried. The excess is about one file.
