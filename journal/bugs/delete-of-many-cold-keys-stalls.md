# One `DEL` of 20,000 cold keys stalled a thread for up to 46 s

- ID: commit-3
- State: fixed
- Found by: an independent model tester of the write path
- Test: `write_of_many_cold_keys_collects_its_inputs_once` in `crates/tierkv-engine/tests/engine/large_requests.rs`

## Symptom

The `DEL` got `INDETERMINATE`, and other namespaces' commands on its thread waited as long.

## Cause

Each finished load collected the request's inputs again from its first key, under the write lock. All loads also started at once.

## Fix

A waiting request remembers how many of its keys are loaded, and collects its inputs once. It runs 512 loads at a time, for at most 10 s beyond `read_timeout`.

## Cost

Later writes to the same slot wait for those loads.
