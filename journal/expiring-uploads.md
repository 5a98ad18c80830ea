# Checking a relative TTL without a request

## Problem

A machine that was frozen with both its clocks counts a TTL from an outdated time, and a successor adopts any log that it uploads. So each such commit
[first read the store's date](bugs/ttl-after-suspension.md). That HEAD added about 27 ms to every write of the node.

## Options

The evidence must come from a request that starts after the write's arrival. Only the last option was built.

| Option | Result |
|---|---|
| Send the HEAD when the write arrives | Under load the last write arrives just before the commit, so it gains nothing |
| Ask the peers, in under 1 ms | Misses a freeze of all machines, and does not help one node |
| Upload at once, and let a successor compare the log's `Last-Modified` | An upload that an outage delayed looks the same, and may be acknowledged |
| Backdate the `Authorization` header to the edge of S3's 15 minutes | Depends on a constant of each store |
| **Presign the PUTs, with an expiry at the latest time that the store's clock may show** | The store does the check in the commit's own request |

A refusal runs the former check, which fences the namespace or removes the condition. So a slow request, or a store whose servers disagree, costs only time.
Each process uses the former check until two PUTs have shown that the store refuses an expired signature and admits a valid one. The stand-in and MinIO do; Amazon S3 was not tested.

## Result

In simulated time with requests of 100 ms, a commit with a TTL takes one round trip instead of two (`commit_with_a_time_to_live_takes_one_round_trip`).
