# Reads beside a stalled write that used expired data

## Problem

A field expires at t. A transaction reads it at t - 0.3 s, sets another field, and commits at t + 2 s. At t + 1.7 s a read found the other field absent.
That read precedes the transaction, which therefore saw the field 1.7 s past its TTL. Recorded runs of an independent model tester showed 1.07 s and 1.28 s.

R4 made a read wait only if its own reply depended on the expiry. The simulation's checker had the same gap: it let an expiry wait for any time behind a write.

## Options

Only the last was built; the others were argued.

| Option | Verdict |
|---|---|
| Evaluate the write again before its commit | Its batch may already be in the store |
| Wait only once the TTL is 1 s past | It uses up the tolerance that clocks need, and adds a timer |
| Delay every read of the slot or namespace | In an outage, one expired counter would fail unrelated cached reads |
| Keep each key's version as of each request | Exact, but a hot key could no longer be changed in place |
| **Compare the reply with that from each overdue batch** | Chosen |

The queue has one version of a key for each batch, so that is the unit. Atomicity carries it to other keys: after `MSET a b`, an overdue write of `b` makes `a` overdue.
Following those links for each request can take quadratic time in an outage. So keys are merged into groups, the smaller into the larger, and leave when their batch is published.

A cached read now loads one more atomic, the namespace's earliest used expiry. Past that time it checks a bucket of its slot, and only then takes the write lock.
The buckets were by key, which a merge of groups would have had to update for each member. The CPU cost was not measured.

## The checker

Each command now first applies the expiries that were due at its start. Half of the simulation's rows have each field in a key of its own, with `DEL` and `EXISTS` of several keys.
Random seeds find `read_ignores_overdue_write`. They found `overdue_write_ignores_group` within a minute in one build, and not within two in the next, so a directed test plants it.

The search used to apply any possible read at once. A read now advances the clock, so that shortcut rejected a correct history; it remains only for reads that pass no expiry time.
Random seeds no longer found `read_overtakes_waiting_read`, because the second read of one key now waits by itself. A directed test with `MGET` plants it instead.
