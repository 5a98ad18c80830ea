# What the fixes of 0.4.0 cost the main job

Each file in `bugs/` has the cost of its own fix. This measures them together.

`tierkv bench compare --system tierkv --seeds 0 --probe-duration 1s --duration 4s` ran three times on each release build, alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores.
It has three nodes of one core, the endpoint, rows in RAM and the stand-in with S3's latency, and checks every answer.

| | 0.3.0 | `cc37468d` |
|---|---|---|
| Capacity, operations/s | 317,319; 266,023; 400,000 | 266,023; 367,918; 237,841 |
| Write p50, ms | 136; 142; 134 | 136; 138; 137 |
| Write p99, ms | 225; 257; 209 | 241; 210; 230 |

`cc37468d` differs from 0.4.0 only in the decoding of rows above 1 MiB and in a node's start.
Its median capacity is 16% lower, but the runs of one build differ by half.

Two earlier comparisons had 266,000-357,000 operations/s on 0.3.0 against 252,000-367,000 on `896dccc0`, and 200,000-317,000 against 177,000-237,000 on a build in between.
So a loss of about a tenth is plausible, and not proven.

The job has no contended backfill, which is [slower](bugs/contended-backlog-is-slow-or-refused.md).

## With a backup

`python3 -m benchmarks.cluster.backup --keys 1500000 --seconds 48`, three alternating runs on such a machine. No request failed.

| With `--follow` | 0.3.0 | `c722769e` |
|---|---|---|
| One `DEL`, p50, ms | 208; 212; 203 | 222; 237; 225 |
| Fetch p99, ms | 9.4; 6.6; 6.8 | 9.9; 22.8; 11.5 |
| Pipelined write p99, ms | 1,061; 326; 321 | 390; 2,036; 418 |
| Highest lag, s | 25; 24; 24 | 26; 26; 26 |

A delete takes about 20 ms longer, which fits its wait for the slower of [two journal objects](bugs/last-journal-object-is-lost-unnoticed.md). The higher fetch p99 was not traced.
