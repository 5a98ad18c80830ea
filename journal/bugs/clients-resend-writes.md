# A stock client resends a write whose reply was lost, and it applies twice

- ID: K10
- State: no fix exists
- Found by: the project's own tests of client libraries
- Test: `test_a_resent_increment_applies_twice` in `tests/clients/test_client_limits.py`, with the same result on one Valkey; the expected failure in `tests/known_bugs/test_resends.py`

## Symptom

A proxy closes the connection in place of one reply. With redis-py and ioredis, one call of `INCRBY key 5` then returns 10. A crash of the entry node has the same effect.

## Cause

The library reconnects and resends its unanswered commands. A Redis command has no request ID.

## Fix

None exists in a server. The node sees a command, sends its reply, sees the connection close, and gets the same command on a new connection.
Two runs of a program that connects, increments and exits produce the same bytes at the same times, and must count twice.
A TCP acknowledgement does not separate the cases, because a proxy acknowledges the reply that it drops.
Dropping the second command loses an acknowledged write, and refusing it fails correct programs with no fault.

The client must supply the identity: use `ONCE`, as the Python package and `examples/once` do. A graceful stop of the entry node closes connections
between pipelines, and `tests/clients/test_endpoint.py` allows no repeated increment there.

## Cost

None.
