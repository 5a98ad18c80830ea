# Repairing a lost manifest object

## Problem

One of a namespace's two manifest objects is gone. The survivor is either the head, or its predecessor, and nothing in the
store says which. Serving the survivor could undo acknowledged writes, a delete among them.

## Options

All but the last were rejected by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Adopt the log segments that the survivor does not name | They may never have been published. The protocol model broke adoption in four ways. A takeover [now adopts logs](following-logs.md), but here the lost object may be an activation that rejected them. |
| Mark the whole namespace damaged | Safe, but loses terabytes to protect one commit |
| Mark the keys of every unnamed log segment | Flushed logs wait a minute for garbage collection, so a minute of hot keys would be errors |
| Tell the two kinds apart by upload time | Uploads are concurrent, and no clock is trusted for safety |
| Write a `Damaged` record for each key | The tree drops damage by range, so a later `--drop-damaged` would need a full scan |
| Put the batch number in the log segment's ID, and record one damaged range for each key of a later batch (chosen) | Exact, and reads, compaction, erasure and dropping already handle ranges |

Ranges live in the manifest, so above 4,096 the nearest ones are joined. A range belongs to a run, and runs are older than
logs, so the repair first flushes the survivor's logs.

FLUSHALL has no log segment, so a lost manifest could have hidden it. The engine therefore acknowledges it only after both objects carry it.

The test takes a snapshot of the bucket after every object change of a workload with flushes, a takeover and a FLUSHALL, loses
each manifest object in turn, repairs, and reads every key. Its first bound on the damage, one commit's keys, was a wrong guess:
the next commit's log segment can be uploaded before the lost manifest is superseded, so two commits are uncertain.

## A manifest that is lost with its newest log

That bucket equals one in which the commit never happened, so no rule can detect it. At first the plan only printed the risk, and `--apply`
went ahead. Marking every key `CORRUPT` would be safe, but destroys the namespace for the common single loss, and cannot be undone. So the
default now changes nothing and fails, and `--trust-logs` records that the operator has ruled the double loss out.

## Why all nodes must be stopped

The lost manifest may have named a new owner or new witnesses. A takeover from the repaired one would revoke the old set, and
a live owner could keep confirming reads. Dropping damage alone could run online, but would race with the owner's swaps and its
automatic reclaim; it shares the offline path for now.

## Accepting a restored bucket

A `serve` flag that disables the rollback guard would stay in a configuration file. Instead `repair` republishes each head with
a sequence number above any that a node can remember. A fixed jump fails when the same copy is restored twice, so the number comes
from the clock: microseconds since 1970. A clock that is behind only makes nodes refuse again.

## The cluster record

Writing the runbook showed an error with no action: the single `cluster` object holds the hash seed, and without it no key can be
found. `init` now writes a copy, and `repair` restores either from the other.

## What a repair checks and what it cannot limit

A repair gives up only what its plan lists. Before it gives anything up, it reads the damaged objects three times, checks each 404 against a listing, and downloads a temporary object beside each corrupt one.
If those reads differ, or another read fails while the plan is applied, it exits with status 1 and leaves that namespace unchanged. Repeat it when the store is healthy.

The repair of a commit stream must include every namespace that is attached to it.

A segment holds its own filter. If no cache has that either, older keys in the range of a lost segment also return `CORRUPT`.
A lost commit-stream log affects only its own keys. If the later log with the copy of its directory is lost too, all older keys of its namespaces return `CORRUPT`.
