# A read waits for the cold script before it, so pipelines of such pairs are late or fail

- ID: 0.3/cache-check-5, 0.3/cache-check-6
- State: open
- Found by: an independent model tester
- Test: the two expected failures for cold scripts in `tests/known_bugs/test_outages.py`

## Symptom

A pipeline alternated `EVAL_RO` of a cold key with a read of the same slot. Through another node, 32 to 40 of 160 replies were `UNAVAILABLE` on a healthy store. In an outage, on the owner's endpoint, the last error came after 2.5 s instead of 2 s. Version 0.3.0 fails in both ways too.

## Cause

A script may read any key of its slot, so the next read waits for it (U6), and holds back all later commands. The pairs therefore load one at a time, and the later ones pass their deadline. The 2.5 s were not traced; no timer of the entry node covers `EVAL_RO`.

## Fix

[Running such scripts on the published state](scripts-delay-reads-in-outage.md) did not remove that wait. A read could instead start at once, and read again after its script, as a later script does. That was not tried. Send the scripts of a pipeline before its reads.
