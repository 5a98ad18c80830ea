# Clients can take every file descriptor of a node

- ID: 0.3/connectors-14
- State: fixed
- Found by: an independent model tester
- Test: `test_clients_cannot_take_all_file_descriptors` in `tests/known_bugs/test_failovers.py`

## Symptom

With a hard limit of 4,096 descriptors and the default `max_connections`, over 4,100 clients connected. New clients hung. After another node's restart, an earlier client got `UNAVAILABLE`, because its node could open no link.

## Cause

Only the disk cache reads the limit. `max_connections` is not lowered to fit it.

## Fix

Clients may take half of the hard limit, whatever `max_connections` is, and the SSD cache 3/8 instead of half. `INFO` and the status show the limit that applies.

## Cost

With a hard limit below 20,000, a node refuses connections before the default `max_connections`.
