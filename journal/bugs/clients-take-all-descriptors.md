# Clients can take every file descriptor of a node

- ID: 0.3/connectors-14
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_clients_cannot_take_all_file_descriptors` in `tests/known_bugs/test_failovers.py`

## Symptom

With a hard limit of 4,096 descriptors and the default `max_connections`, over 4,100 clients connected. New clients hung. After another node's restart, an earlier client got `UNAVAILABLE`, because its node could open no link.

## Cause

Only the disk cache reads the limit. `max_connections` is not lowered to fit it.

## Fix

Not tried. The shipped systemd unit sets a sufficient limit.
