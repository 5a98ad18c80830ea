# Lua's string hash collided for long strings that differ in few bytes

- ID: 0.3/assumptions-2
- State: fixed
- Found by: an independent model tester
- Test: `tests/known_bugs/test_script_strings.py`

## Symptom

One `EVAL_RO` with 615,000 similar arguments blocked its event loop for 8.6 s. A script that counts 50,000 JSON events, which differ only in their IDs, exceeds its CPU time limit; Valkey takes 53 ms.

## Cause

Lua 5.1.5 hashes at most 32 bytes of a string. Finding an existing string allocates nothing, and no limit was checked while the arguments were pushed.

## Fix

The build script compiles Lua's unchanged source with `string_hash.h`, through Lua's `LUA_USER_H`. It replaces the function that interns strings, and hashes every byte.

Each argument is also a step, so a script with deliberate collisions ends at its limit of 0.5 s.

## Cost

The order of `pairs` changes for a table with a key of 32 bytes or more. Shorter strings keep their hash. Creating a long string reads it once more.
