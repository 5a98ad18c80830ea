# A late DELETE of `SCRIPT FLUSH` removed a script that was loaded later

- ID: 0.3/values-10
- State: fixed
- Found by: an independent model tester
- Test: `crates/tierkv-server/tests/server/late_script_deletes.rs`

## Symptom

The store applied a timed-out DELETE after the same text had been loaded again. The other nodes answered `NOSCRIPT`.

## Cause

The new object had the name of the deleted one.

## Fix

After a flush, a script's name ends with the generation that this flush wrote. It needs the feature `ScriptGenerations`, so it starts with `tierkv upgrade`. Readers list the names of a digest, so they depend on neither the feature nor the current generation.

A conditional DELETE does not help, because equal texts have equal ETags. A random suffix was rejected: many clients load one script at once, and each copy would count against the limit of 1,000.

## Cost

`SCRIPT LOAD` reads the generation. The lookup of a script that is absent, or was loaded after a flush, takes two listings.
