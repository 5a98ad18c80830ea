# With `presume_exit`, a rebooted witness does not end a block

- ID: 0.3/cluster-15
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_rebooted_witness_ends_a_block_with_presume_exit` in `tests/known_bugs/test_failovers.py`

## Symptom

Two of three nodes crashed, and one returned without proof of its exit, as after a reboot. 8 of 12 namespaces were still blocked after 30 s.

## Cause

A superseded process never counts toward the revocation quorum, and the presumption needs every witness.

## Fix

Not tried.
