# In an outage, a write to an owner that fails closes its connection

- ID: 0.3/N30
- State: open
- Found by: the fault benchmark, which counted 107,000 to 187,000 writes as lost with their connections
- Test: the expected failure `test_known_bug_write_to_an_owner_that_fails_in_an_outage_gets_a_reply` in `tests/known_bugs/test_connections.py`

## Symptom

The store hangs, and the owner of a forwarded write is killed. The entry node closes the client's connection instead of answering, so all of its other unanswered commands are lost too. Without the kill, the write gets `INDETERMINATE`.

## Cause

Rule F6 answers a lost write only once it can no longer start: its owner has fenced the link, or a higher epoch is active. In an outage no node can take over, so neither happens. The test shows this close; that it explains the benchmark's counts is inferred.

## Fix

None is built. An earlier reply would let a frozen owner start the write after the client's next one, which the planted bug `indeterminate_after_broken_link` shows.
The write's deadline does not exclude that, because a frozen machine's clock can stop. A proof that the owner's process has exited would cover only kills, and was not tried.
