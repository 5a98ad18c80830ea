# Reads during a planned move

## Problem

The successor revoked the owner and then published its activation, so reads waited for one PUT. An owner that was not revoked within 1 s
released the namespace. While growing from 3 to 40 machines, 3-4% of the fetches took over 50 ms, and 70 fetches and 58 writes failed.

One namespace had no owner for 7 s, which was first attributed to a store stall. Later runs showed handover requests that timed out at the
target after 30 s in the owner's queue, and still ran. The longer read-only timeout below made that worse (2,445 failed fetches).
The target now polls the owner after such a timeout. No fetch then failed, but 52 writes still got `TRYAGAIN`.

## Options

A claim already stops the owner's writes. The danger is a third node: after the activation it revokes only the successor, and then accepts
writes while the former owner still answers reads.

| Option | Result |
|---|---|
| The successor serves before its activation | Not built. Its reads would need the former owner and both sets of witnesses |
| The owner also asks the successor and its witnesses | Not built. It adds a third set to every confirmation path, the endpoint's included |
| The successor withholds its own revocation until it has revoked the owner | Unsafe: its stop record or its directory lock revokes it too |
| **The activation names its predecessor** | Chosen. Confirmations are unchanged, and a claimant runs the same revocation twice. The next swap drops the name |

The owner's clock keeps running after the activation, so the successor adopts the revealed time in memory. The model fails without that,
and without each of five other parts of the rule.

Releasing after 1 s had no benefit, because a release does not make writes available either. The owner now serves reads for 5 s.
The failed writes were probably those that a hold gave up after 0.7 s, because a warm-up had made the store look congested. A planned move
now holds a write for up to 2.8 s in any case.

## Result

Four nodes, the stand-in with `s3` latency and the generator on one 4-core VM; 500 fetches/s for 8 s, while one node hands over 12 namespaces.

| Three alternating runs | Before | After |
|---|---|---|
| Slowest fetch, ms | 71, 105, 116 | 32, 19, 18 |
| Fetch p99, ms | 30, 48, 48 | 12, 12, 6 |
| Slowest fetch of the median 100 ms with a redirect, ms | 29, 26, 29 | 7, 10, 3 |

What remains is about four round trips: the revocation, the announcement, the check that the successor answers, and the redirect.
