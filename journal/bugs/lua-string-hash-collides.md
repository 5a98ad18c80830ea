# Lua's string hash collides for long strings that differ in few bytes

- ID: 0.3/assumptions-2
- State: open; the stall of the event loop is fixed
- Found by: an independent model tester
- Test: `tests/known_bugs/test_script_strings.py`

## Symptom

One `EVAL_RO` with 615,000 similar arguments blocked its event loop for 8.6 s. A script that counts 50,000 JSON events, which differ only in their IDs, exceeds its CPU time limit; Valkey takes 53 ms.

## Cause

Lua 5.1.5 hashes at most 32 bytes of a string. Finding an existing string allocates nothing, and no limit was checked while the arguments were pushed.

## Fix

Each argument is now a step, so the script ends at its limit of 0.5 s.

The collisions remain. The interpreter is the unchanged source in `mlua-sys`, and `lstring.c` has no setting for its hash. Hashing every byte needs a copy of that source in this repository, and changes the order of `pairs`.

## Cost

None.
