# Beside a 0.1.0 node, `FLUSHALL` replied `OK` and cleared one node

- ID: operator-10
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: none. Since 0.3.0, nodes do not run beside a release before 0.2.0, so this situation and its code are gone

## Symptom

During a rolling upgrade, keys of other nodes survived an acknowledged `FLUSHALL`.

## Cause

0.1.0 has no token requests, so the command fell back to the local namespaces.

## Fix

The fallback is gone. The command gets `ERR` and deletes nothing until no 0.1.0 node may be running.

## Cost

Upgraded nodes refuse `FLUSHALL` during a rolling upgrade from 0.1.0.
