# The replies of concurrent scripts without keys exceed `memory_limit`

- ID: 0.3/stress-6
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_replies_of_concurrent_scripts_without_keys_are_bounded` in `tests/known_bugs/test_memory.py`

## Symptom

60 clients sent `EVAL_RO` without keys at once, each for a reply of 30 MB, and did not read. A node of 512 MiB reached 1,790 MiB. With one key, it reached 157 MiB. [The limit on these replies](replies-bypass-client-buffers.md) holds if the requests are 0.3 s apart.

## Cause

Inferred: a connection yields after a long script, before its reply counts against the client buffers. So each of the others still finds room.

## Fix

Not tried. Declare a key.
