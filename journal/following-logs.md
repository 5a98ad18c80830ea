# Logs that follow the head

## Problem

A DEL was acknowledged, its node died, and something outside the cluster replaced the newer manifest object: with a copy that had one
flipped bit, with no bytes, or with its previous version. In all three cases 0.1.0 served the deleted value, `verify` passed, and the
orphan scan then deleted the DEL's log, the only evidence.

The first two buckets equal one with a torn swap. The third equals, byte for byte, one whose owner crashed between its log upload and
its swap. So no test can separate the cases, and one action must be right for all of them.

## Options

All but the last were rejected by reasoning.

| Option | Outcome |
|---|---|
| Stop, or fail the log's keys, when a log follows the head | Ordinary crashes under load would need an operator |
| Do so only beside a void manifest | Misses the previous version, and still stops after a torn swap |
| Acknowledge once both objects name the batch | One more PUT latency for every write, or protection for deletes only |
| Save the rollback guard at each commit | A disk write in the commit path, and no help once the disks are lost |
| Adopt the logs in the activation (chosen) | Commits send no further request. A write whose upload has begun may already apply, so adopting an unacknowledged one breaks no promise |

Adoption had failed before as a repair for numbered manifests. It works here because the activation decides once, after the claim has
fenced the owner and before anyone serves. The `following logs` model has no violation in 165,773 states with two writes, or in
2,247,690 with three. Each condition is needed:

| Removed condition | Steps | Result |
|---|---|---|
| Adopt at all | 8 | An acknowledged write is lost |
| List after the claim, not beside the head read | 8 | The same |
| A claim keeps the epoch of the last activation | 11 | The second claimant looks for the wrong epoch's logs |
| Only that epoch's logs | 14 | A late log of an earlier owner takes the batch number of an acknowledged one |
| No gap | 7 | A write applies without the one that it read |
| No batch that starts with a FLUSHALL | 6 | Its writes apply without the FLUSHALL |
| FLUSHALL is in both objects before its reply | 8 | It is lost |

A batch can be empty, so batch numbers do not show a gap. Each log therefore names the last batch that it needs. Logs of 0.1.0 do not,
and are never adopted. Neither addition needs a format feature: 0.1.0 ignores the frame, and drops the manifest field instead of
carrying an outdated value.

## Cost

Head read, claim and activation with 64 logs, in simulated time at the `s3` latency profile, 200 seeds; p50 / p99 in ms:

| | Without adoption | With it |
|---|---|---|
| No log follows | 172 / 275 | 175 / 262 |
| One log follows | 179 / 283 | 197 / 286 |

The two listings run beside the upload of the embedded copy, which hides most of their latency. A planned move does not list.

## Listings

One flipped bit in a listing made `repair --trust-logs` miss a log and undo a DEL. A result now needs two more listings for it than
against it, and only the names that matter are compared, so that garbage collection causes no disagreement. The first plan was to fail
on any malformed name, but then one stray object would block every failover. A HEAD request tells it from a damaged name.

Erasure also concludes absence from listings. There the names change all the time, so it repeats its orphan scan until one finds nothing new.

## Opaque ETags

A torn upload was recognized only by an ETag equal to its MD5, so under SSE-KMS one torn manifest stopped the namespace. The stored
CRC-64 now serves too. It is requested by HEAD, only after repeated invalid downloads. A store with neither digest still needs `repair`.

## What remains

- Putting the previous version back over a claim restores the ETag that a running former owner waits on, and so undoes the fencing
  itself (8 steps in the model). Only a second round trip before every reply would close that.
- An overwritten activation beside a log of its owner, or a node that remembers the lost manifest, blocks the namespace until
  `repair --accept-rollback`: the lost manifest may have named an owner or witnesses that nobody would revoke. The simulation's
  first version of this fault also overwrote activations and expected progress, which was a wrong guess.
- A manifest that is lost together with its log leaves no evidence.
