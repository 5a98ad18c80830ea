# One broken path between two nodes fails its commands for as long as it lasts

- ID: 0.3/N42
- State: open
- Found by: a review of the manual and the journal
- Test: the expected failure `test_known_bug_commands_are_served_beside_one_broken_peer_path` in `tests/known_bugs/test_failovers.py`

## Symptom

One of five nodes could not open a TCP connection to another. Its clients' commands for that owner's keys kept failing. `tierkv status` names both ends.

## Cause

No third node relays a command, and one node's vote does not eject an owner.

## Fix

Not tried.
