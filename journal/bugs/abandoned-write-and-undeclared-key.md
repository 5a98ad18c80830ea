# Abandoned writes are not ordered against the undeclared keys of a script

- ID: 0.3/history-3, 0.3/history-12, 0.3/stress-3
- State: fixed
- Found by: two independent model testers, and a code review
- Test: `crates/tierkv-server/tests/server/abandoned_scripts.rs`

## Symptom

An abandoned `SET` restored a key that a script had deleted without naming it in `KEYS`. Likewise, an abandoned script restored a deleted key that it did not declare. Both happened on direct connections.

## Cause

The write gate checked and recorded only the declared keys.

## Fix

Rule A10, with the model `script_conflicts.rs`. Each slot has the times of its latest write, delete and script with unknown keys, under a lock that every write holds until it is queued. A script checks the first two, and every other write the third.

Recording the keys at evaluation would be too late for a script that waits for a load. But a script that has already run under that lock, on its declared keys alone, is recorded by key. Otherwise every script would hold the other writes of its slot.
A read of an undeclared key counts too, because a script can skip a delete when it finds no key.

At first a delete in the slot counted like an evicted one, so the hold of a backlog could skip its read. Behind haproxy, a second tester then restored 30 of 30 keys. It now counts as a delete of the key.

## Cost

A script on an idle connection waits 250 ms if any key of its slot was deleted meanwhile, and every other script counts as a delete. A closed connection's script is refused after any later write to its slot.
In a backlog that has buffered 64 MiB, a write behind such a delete in its slot gets `UNAVAILABLE`, even if the keys are unrelated.
Each write takes one more lock, and a node 1 MiB. The CPU time was not measured.
