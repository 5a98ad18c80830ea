# With TLS, fetches with a timeout of 25 ms took 1.6 s

- ID: 0.3/clients-10
- State: fixed
- Found by: an independent model tester
- Test: `test_connections_share_one_tls_context` in `tests/clients/test_hedged_fetches.py`

## Symptom

50 concurrent fetches opened 50 connections, and returned after 1.6 s.

## Cause

redis-py 7 loads the certificates for each connection, for about 30 ms on the event loop.

## Fix

The connections of one URL share a TLS context, which is replaced after 60 s.

## Cost

A renewed client certificate takes effect up to 60 s later. One new connection a minute still blocks the loop for 30 ms.
