# Commits of all nodes at the same time

## Problem

With 100,000 operations/s on three nodes, the write p50 was 139 ms through the endpoint and 109 ms on the direct port. The limit is 15 ms more.
Replies leave in order. A connection of the endpoint has writes on every owner, so each reply waited for the owner whose next commit was furthest away.

## Options

| Option | Result |
|---|---|
| Reply out of order | The Redis protocol cannot |
| A shorter `commit_interval` | Not tried: the PUTs are the largest part of the bill |
| Owners tell each other when they commit | Not built: the wall clocks already agree to a few milliseconds |
| **An interval ends when the wall clock is a multiple of it** | Chosen. A node still commits once per interval, and no write waits longer than before |

`tierkv bench compare --seeds 1 --rate 100000 --duration 8s`, one run each on a shared machine, with a switch in one binary:

| Variant | Write p50, ms | Write p99, ms |
|---|---|---|
| Endpoint, independent intervals | 141 | 227 |
| **Endpoint, aligned** | 125 | 202 |
| Direct port | 109 | 202 |

What remains is the slowest of three commits against one commit. It grows with the number of owners that a connection writes to.
A skewed clock only brings back the former latency. Direct commits are not aligned, because they are rare and often urgent.

## A wrong guess

The first rule skipped a multiple that came within half an interval of the previous end. A node whose phase was in the second half, as after throttling, then never moved. The margin is now a twentieth.
