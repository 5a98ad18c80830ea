# Hedged reads

## Problem

A fetch of 200 rows touches every node. On 12 nodes, a kill made 1,467 fetches take over 50 ms, the slowest 1.0 s, and a stall of 50 ms on each node every 10 s gave a p99 of 48 ms.
[Replicas](replica-reads.md) can answer those reads. The entry node must decide when to ask them, without breaking the order of a connection or causing an overload.

## Options

The review's figures come from a queueing model of 40 nodes.

| Question | Option | Verdict |
|---|---|---|
| The unit of a hedge | The batch for one owner | Rejected. It has several replicas, one write disqualifies it, and reads that wait for a dead owner are in no batch |
| | The first read of each slot | Rejected. A hash tag or a hot key would take one round trip for each read |
| | **The leading reads of each slot, beside their attempts on the owner** | Chosen (F9). A refusal or a silent replica changes nothing |
| Overload | No budget | In the model, a p99 of 4.5 s at 88% CPU, against 29 ms with a budget and 71 ms without replicas |
| | Only a budget | 5% does not cover the share of one dead node in 12 |
| | **A budget for late reads, and none for silent links** | Chosen (F10) |
| Silence | No response for 5 ms | Rejected. One cold read on an idle link looks the same, so a cold start would double its GETs |
| | **No response since a probe** | Chosen. A busy link needs no probe |
| The delay | A fixed 1.8 ms | Not built. In an overload every read would be late, and every link silent |
| | **1 to 10 ms, so that 1% to 2% of the reads are late** | Chosen. It changes once in 100 ms, so one stall does not move it |

The first hedge always reads only caches. The store costs a second round trip, which is small beside a GET, and keeps one miss from delaying the other reads of its hedge.

The simulation has four planted bugs: a hedge that passes a write, either copy's reply after the other's, and a hedge that joins a round which has started. Its first 60 seeds find each.

## Results

RESULTS

## Failures and wrong guesses

- Every takeover delayed some fetches by 53 ms, even with a store without latency. The replicas were not the cause: the first batch for the new owner named the old epoch, and its entry round held the refusal until its timeout.
  A round now fails as soon as a witness knows a higher epoch.
- The first version scanned a connection's late reads and probed their owners every few milliseconds. A cold start keeps reads late for 2 s, so the scans now back off.
- The first directed simulation failed in an outage because its nodes had no SSD. A replica keeps flushed rows that nobody writes only there.

## Not built

Reads from the copy in the entry node's zone, and the spreading of a hot key over both copies. The review estimates that the former saves $7,200 a month at the brief's load. It would send a read only to the replica at first,
and needs the marks in the entry node's round to cost no more than today's round trip.
