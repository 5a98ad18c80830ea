# A script from before the upgrade cannot be replayed with other prefixes

- ID: 0.3/clients4-3
- State: open
- Found by: an independent model tester
- Test: the expected failure `test_known_bug_script_from_before_the_upgrade_can_be_replayed_with_other_prefixes` in `tests/known_bugs/test_upgrades.py`

## Symptom

A user with prefixes runs a script with `ONCE` before `tierkv upgrade`, and its prefixes change. A replay then gets `ERR this request ID was used with other arguments`, although the script applied. The replay changes nothing, but a caller that takes a new ID applies it twice.

## Cause

The record has one digest of the arguments and the rights together, as in 0.3.0. [The later form](script-replay-fails-after-prefix-change.md) separates them.

## Fix

None. The former rights are not stored, so that digest cannot be computed again. Neither a record's form nor the time of the upgrade is stored, so such a replay cannot be told from an ID that is reused for another script.
`EXPIREDID` for both would let a writer with `skip_used_ids` skip a write that never ran.

Finish all replays of scripts from before the upgrade before you change their user's prefixes, or restore the prefixes for the replay.

## Cost

None.
