# An idle node of 256 MiB refuses every `SET` of 16 MB

- ID: 0.3/memory-check-1
- State: open
- Found by: an independent model tester
- Test: `test_known_bug_idle_small_node_accepts_a_string_below_the_value_limit` in `tests/known_bugs/test_memory.py`

## Symptom

Each attempt got `OOM the client buffer limit is reached`, although a string may have 16 MiB, and the client buffers have 20 MiB. A `SET` of 13 MB succeeded, as did one of 16 MB on a node of 320 MiB. 0.3.0 refuses 10 MB already.

## Cause

Not established. The request needs more of `client_buffer_limit`, which is 8% of `memory_limit`, than its own size.

## Fix

None was tried. Give the node at least 320 MiB.

## Cost

None.
