# What the fixes after 0.3.0 cost the main job

Each file in `bugs/` has the cost of its own fix. This measures them together, as of `896dccc0`; the later changes concern contended backlogs, the rate limit and rare faults.

`tierkv bench compare --system tierkv --seeds 0 --probe-duration 1s --duration 4s` ran three times on each release build, alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores.
It has three nodes of one core, the endpoint, rows in RAM and the stand-in with S3's latency, and checks every answer.

| | 0.3.0 | With the fixes |
|---|---|---|
| Capacity, operations/s | 274,512; 357,082; 266,023 | 299,358; 251,729; 366,802 |
| Write p50, ms | 133; 137; 142 | 135; 129; 132 |
| Write p99, ms | 241; 219; 245 | 223; 203; 213 |

The runs of one build differ by over a third, so they show no difference, and exclude only a large one.
The job has no contended backfill, which is [50 to 75 times slower](bugs/contended-backlog-is-slow-or-refused.md).
