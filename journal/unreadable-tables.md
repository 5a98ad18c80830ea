# When an unreadable table object counts as lost

## Problem

0.1.0 believed one 404, or four equal damaged downloads, and compaction made that permanent within a second. Its simulation had no
wrong 404s, and accepted `CORRUPT` for every key after any damage, so it could not see this.

One node on the stand-in, one run each. The new binary was a debug build, so only the counts compare.

| Experiment | 0.1.0 | Now |
|---|---|---|
| Table GETs answer 404 for 1 s after a takeover; of 600,000 keys, those in the bucket 90 s later | 180,000 | 600,000 |
| The same; right answers among 1,000 keys, after `repair` | 0 | 1,000 |
| Both copies of a run index are absent for 5 s | Not run | 600,000 and 1,000 |
| One segment answers 503 while an erasure is due | 56 runs and no writes after 69 s | 10 runs after 100 s; writes succeed |

The slower debug build had no run index yet in the first experiment, so the third row is the evidence for that case.

## Options

These were argued or modelled, not measured.

| Option | Result |
|---|---|
| More retries before recording | Only moves the limit. Enabling versioning on S3 can cause 404s for 15 minutes |
| Retry the failing step for ever | It keeps its inputs and an erasure's claim on all runs, so writes stop |
| Skip the unreadable key range and merge the rest | Runs have a lower bound only, so it needs a new format |
| Only an operator publishes damage | One flipped bit stops the physical erasure of all other keys until all nodes are stopped |
| Block the run, check the object again, publish after 6 hours, withdraw when it returns (chosen) | 110 flushes over 9 simulated hours cause no compaction debt |

A step that fails twice releases its runs. The planner leaves out the run of the unreadable object, or its unfinished merge, and merges the
runs on either side. An erasure waits until no run is blocked.

Only reads of the whole object count as evidence, and one success clears it. It needs failures in 12 separate half hours, so a paused
process or an outage confirms nothing. It is kept in memory: a takeover starts the 6 hours again, which errs towards keeping data.

## Wrong guesses

- That 6 hours of evidence make publishing safe. If the store hides every segment for that long, the recorded ranges overlap, and the order of
  their records is lost although the objects return. So a merge publishes only what it can withdraw: no run index, no filter, and no range that
  overlaps another. Runs with overlapping ranges are not merged either. Those cases wait for an operator.
- That an erasure is clean if no damage is recorded at its end. A withdrawal just after its merge leaves the wrapped older versions stored.
- That a confirmation time of 500 ms would let random seeds publish damage. None of 600 did, because twelve checks take seconds. With zero in every second
  seed, 26 of 2,400 publish damage and 17 withdraw it.
- That 404s would expose the planted bug `no_blocked_runs`. The attempts to republish the object keep its run busy, which has the same effect as
  blocking. Only 503s expose it.

## Verifying output

Checksums are computed last, so they seal whatever a fault of memory or of a codec produced. The writer now sums a hash of each input record, decodes
the finished segment through its own index and filter, and compares. A count alone would miss a changed value. A node with an SSD already decoded
each segment, so the new work is two hashes and one filter probe for each record. Its CPU cost has not been measured.

## Mutants

Seven wrong-answer mutants passed all tests of 0.1.0. Each now fails a test in `crates/tierkv-server/tests/server/`.

| Mutant | File | Note |
|---|---|---|
| The write batch, or the transaction, ignores key bytes | `collisions.rs` | A key word that equals XXH3's mask gives real collisions for any seed |
| A loading write survives FLUSHALL | `interleavings.rs` | The first test missed it, because a queued FLUSHALL answers the load. The write must wait behind the load of a request record |
| SCAN ignores a queued PERSIST; summaries omit field expiry | `interleavings.rs` | |
| A transaction is visible in parts | `threads.rs` | Caught in 5 of 5 runs on 4 shared cores |
| A cache fill outside the lock | `threads.rs` | Caught in 5 of 5 runs, in rounds 2 to 39 of 100 |

## Limits

- A lost run index is not rebuilt from the footers of its segments. They are kept until an operator drops the range.
- If no new segment can be read back either, from the store or from the SSD, runs accumulate until writes stop.
