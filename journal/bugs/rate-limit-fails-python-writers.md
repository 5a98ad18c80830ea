# A rate limit failed Python writers instead of slowing them

- ID: 0.3/clients3-8
- State: fixed
- Found by: an independent model tester of the clients
- Test: `test_the_socket_timeout_runs_from_the_latest_reply` in `tests/clients/test_async_failures.py`

## Symptom

Ten writers shared a limit of 200 commands/s, and all ended with `WriterFailedError` after 40 s. Four writers with the same total succeeded.

## Cause

A pipeline needed 256 replies within each `socket_timeout` of 10 s.

## Fix

The timeout runs from the latest reply. One timer checks that time, so no reply needs its own.

## Cost

One task for each pipeline, and a clock reading for each reply.
