# A restore of large rows takes a node of 128 MiB to about 200 MiB

- ID: 0.3/memory-check-2
- State: open
- Found by: an independent model tester
- Test: `test_known_bug_restore_of_large_rows_stays_within_the_memory_limit` in `tests/known_bugs/test_memory.py`

## Symptom

`restore --apply` of 64 overwritten rows of 5 MB took the node to 194 to 216 MiB, and to 164 MiB in the test, which has one thread. The allowed peak is 154 MiB.
The restored data was correct. Writing the same rows with `SET` took 142 MiB, and a node of 256 MiB stayed within its limit.

## Cause

Not established. The commit downloads and decodes each of the restore's segments to verify it, which is the likely source.

## Fix

None was tried. Give the node at least 256 MiB.

## Cost

None.
