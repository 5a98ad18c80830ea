# Hedged requests

## Problem

With 1% of keys cold, a 20-key fetch has 0.2 GETs, so 99% within 50 ms needs 95% of GETs within 50 ms. At a 20 ms median and 100 ms p99,
only 90.7% are. A hedge helps only if it too finishes by 50 ms, so it must start near the median.

## Options

Fetches within 50 ms at 1% cold. Simulated: `store_experiments hedging`. Real: `experiments/s3-clients` of commit 242c769, three alternating runs.

| First hedge at quantile | Simulated | Real | Extra GETs |
|---|---|---|---|
| None | 98.11% | 97.75-98.03% | 0% |
| 0.9 | 98.15% | | 10% |
| 0.75 | 98.83% | | 26% |
| 0.6 | 99.30% | 98.49-99.13% | 41% |
| 0.5 | 99.49% | 98.86-99.18% | 52% |
| 0.4, one hedge only | 99.52% | | 61% |
| **0.4**, up to four | 99.54% | 99.32-99.35% | 63% |

The usual hedge at the 90th or 95th percentile gains nothing for this target. My first default, 0.6, passed in simulation and failed two
of three real runs: timers and HTTP add a few milliseconds, which the hedge pays twice. 0.4 passed all three.

I expected repeated hedges to matter for the target. They do not: a second one at twice the delay moved 99.29% to 99.30% for 4% more GETs
(quantile 0.6). The later hedges now come at 3, 6 and 20 times the delay, and exist for hung requests.

A PUT costs 12 times a GET, so uploads hedge later (0.85 by default; see commit-path.md). At 0.75, p99 falls from 152 to 109 ms for 26% more PUTs. Quantile 0.9 gives 125 ms for 10%,
and 0.5 gives 96 ms for 51%. Fixed policies (`HedgePolicy`) serve the lowest-latency commit setting.

## Details

- The losing request is not cancelled. That would close an HTTP/1.1 connection, and would hide slow samples from the quantile estimate.
- If p90 is below 1.6 times the median, a hedge rarely wins, so it waits for twice the median. A constant latency then causes no hedges.
- A hedge of a create-only PUT often gets 412 from its twin. The twin's reply and a HEAD then race for the proof.

## Under throttling

At first hedges stopped only for 3 s after a SlowDown. Three nodes under one cap of 100 GETs/s each get a refusal only about once a
second, with longer gaps, and hedges resumed in the gaps. The cold-start check missed that while it counted only GET hedges. With PUT
hedges counted, its short version had 0 to 41 hedges in about 2,900 requests, above the limit of 1% in 3 of 9 runs. Hedges now also
stop while the bucket has a rate limit: 0 in each of 8 runs.

## The circuit breaker

The first breaker closed 500 ms after the last failure. With hung requests, failures arrive only at the 1.8 s timeout, so it closed between
them and admitted a new wave of requests; the test's bound on requests during an outage caught it. Now probes keep it open. They do not wait
for each other, so a hung probe cannot delay recovery. Any success closes it, also a commit's, so a fault on some keys never blocks the others.
