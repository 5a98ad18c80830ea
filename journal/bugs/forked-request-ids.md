# Forked Python workers created equal request IDs, so acknowledged writes were dropped

- ID: clients-1
- State: fixed
- Found by: an independent model tester of the clients and connectors
- Test: `test_a_fork_in_c_does_not_share_random_bits` in `tests/clients/test_client_failures.py`

## Symptom

Four uWSGI workers got acknowledgements for 400 increments, and the counter was 221 to 382.

## Cause

uuid-utils has a generator in user space, which it reseeds only in the interpreter's fork hook. A fork in C runs no hook. One commit wakes all
workers in the same millisecond, so their next IDs were equal, and the node answered all but one as repeats.

## Fix

Each ID takes its 74 random bits from the kernel. The GLIDE example uses the same function. A newer uuid-utils does not help.

## Cost

Two system calls for each ID. IDs of one millisecond no longer ascend; nothing relied on that.
