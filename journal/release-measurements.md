# The measurements of 0.3.0

These are all runs behind [the performance page](../docs/performance.md), which has the commands. The code is `d304b9e3`; 0.2.0 is `4bf5ca24`. All were built from source in the release profile, and no run was repeated.
Two virtual machines with 32 AMD EPYC cores ran them: one those from RAM, and one the faults, the overload and the SSD.

| Machine | Length of runs 1, 2, 3, s | Time for which the host delayed the cores, s in all |
|---|---|---|
| RAM | 433, 430, 428 | 38, 5, 13 |
| Faults and SSD | 338, 349, 334 | 18, 95, 1 |

## Capacity

Thousands of operations/s. Each seed had 8 cores, on which the systems ran in the order of the rows. A search ended after 110 s, and a run after 430 s.
*Unfinished* gives the last rate that had passed a probe or trial, which is no capacity. * marks a last failed trial with over 1% of CPU steal.

| System | 7001 | 7002 | 7003 | 7004 |
|---|---|---|---|---|
| Endpoint | 189, 237, 189 | 109, 119, 100 | 200, 237, 189 | 112, 168, 134 |
| Endpoint of 0.2.0 | 84, 89, 79 | 55, 59, 71 | 71, 94, 79 | 67, 63, 67 |
| Valkey behind nutcracker | 183, 178, 168 | 18, 33, 24 | 141, 195, 150 | 34, 70, 42 |
| Direct port | 377, 423, 504 | 283, 436, 412 | 449, 581, 565 | 356, 401, 366 |
| Direct port of 0.2.0 | 800, 774, 739 | 503*, 519, 475 | 732*, 1,071, 950 | 167*, 503, 565 |
| Valkey | 519, 582, 734 | 44, 42, 86 | 504, 566, 504 | 100, 89, 89 |
| `9e25def` | Unfinished at 50 and 237; 238 | 75, 84, 200 | 238, 12, 178 | 109, 168, 183 |
| Valkey with `appendfsync always`, run 1 | Not reached | Unfinished at 11 | 23 | Unfinished at 20 |
| Kvrocks, run 2 | Not reached | 0 | Unfinished at 30 | 0 |

Valkey is far slower on 7002 and 7004 than on the large rows of [earlier seeds](#earlier-builds). Both have hashes of 285 or 157 short fields, and 40 to 45% of their reads are whole.
We suspect its linear encoding of such hashes, but took no profile. So the mean over all four seeds, 2.1 times the proxy and 2.4 times Valkey, is not the published ratio.

## 270,000 operations/s

Each run gives the fetch p99, the write p50 and the write p99 in ms, and the server's µs for an operation. Only 0.2.0 failed requests: 48,028 writes in run 1 of seed 7004.

| Seed | System | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 7001 | Endpoint | 8.41; 170; 290; 10.05 | 6.92; 177; 315; 9.57 | 10.8; 178; 317; 10.15 |
| 7001 | Endpoint of 0.2.0 | 58; 573; 821; 10.03 | 41.7; 525; 753; 9.77 | 76.2; 602; 896; 10.42 |
| 7001 | Direct port | 2.46; 114; 230; 7.23 | 2.31; 120; 232; 7.24 | 2.29; 118; 239; 7.49 |
| 7001 | Valkey | 0.923; 0; 1; 5.63 | 0.825; 0; 1; 4.47 | 0.983; 0; 1; 5.61 |
| 7002 | Endpoint | 2159; 1022; 4858; 13.11 | 1796; 1137; 2980; 12.59 | 2202; 1121; 4321; 12.73 |
| 7002 | Endpoint of 0.2.0 | 3631; 1605; 6652; 15.13 | 2173; 1621; 3383; 13.32 | 3041; 1372; 5079; 14.72 |
| 7002 | Direct port | 3.11; 148; 309; 9.46 | 2.81; 142; 310; 8.91 | 3.33; 153; 339; 9.43 |
| 7002 | Valkey | 14590; 8413; 16646; 27.86 | 18072; 6418; 20627; 26.35 | 17695; 10617; 20595; 30.81 |
| 7003 | Endpoint | 17.5; 145; 223; 9.35 | 13.4; 139; 215; 9.41 | 13.7; 146; 235; 9.53 |
| 7003 | Endpoint of 0.2.0 | 52.1; 420; 614; 10.28 | 36.7; 362; 537; 9.64 | 51.2; 423; 846; 10.15 |
| 7003 | Direct port | 2.5; 108; 196; 6.56 | 2.64; 114; 206; 6.62 | 3.51; 113; 200; 6.91 |
| 7003 | Valkey | 1.41; 0; 1; 5.32 | 1.4; 0; 1; 5.05 | 1.47; 0; 1; 5.47 |
| 7004 | Endpoint | 4329; 804; 5337; 13.73 | 4276; 1098; 7500; 13.91 | 4547; 814; 1547; 13.43 |
| 7004 | Endpoint of 0.2.0 | 3396; 1731; 5001; 13.48 | 3873; 1715; 7602; 14.23 | 3070; 1444; 6582; 13.12 |
| 7004 | Direct port | 3.68; 145; 321; 8.44 | 3.63; 155; 355; 8.77 | 142; 154; 504; 8.96 |
| 7004 | Valkey | 6603; 3604; 9429; 14.75 | 7741; 3293; 11895; 15.64 | 4608; 2734; 9142; 14.89 |

The 142 ms on the direct port were not traced.

| `bench stress` | Runs |
|---|---|
| `hot-key`: write p50; p99, ms. No write failed, and a third run did not fit | 101; 196 and 105; 202 |
| `overload`, beside a fault benchmark: closed-loop reads/s, millions | 1.56, 1.56, 2.01 |
| Successful share | 0.84, 0.74, 0.73 |
| Drain; recovery, s | 2.6; 0.8, then 2.1; 1.4, then 2.4; 0.8 |

## Faults

Each run gives the fetch p99 before and during the fault and the slowest fetch, in ms, and the fetches over 50 ms. A run has 7,640 to 7,948 fetches, or 5,720 to 5,784 for the zone. None failed.

| Fault | Run 1 | Run 2 | Run 3 | `INDETERMINATE` writes |
|---|---|---|---|---|
| Kill | 4.7; 7.9; 33; 0 | 129; 266; 380; 1,198, with 7% of steal | 3.9; 5.3; 12; 0 | 236, 520, 355 |
| Freeze | 5.7; 6.7; 14; 0 | 14; 30; 85; 21, with 1% | 3.6; 6.0; 13; 0 | 1,824, 1,880, 2,327 |
| Cut off | 4.6; 9.0; 22; 0 | 5.1; 56; 214; 102 | 3.7; 7.0; 23; 0 | 1,141, 1,883, 2,235 |
| Kill in an outage | 5.5; 20; 46; 0 | 107; 126; 202; 525, with 8% | 3.5; 6.2; 14; 0 | 46,797, 46,480, 28,311 |
| Freeze in an outage | 4.9; 6.4; 17; 0 | 16; 36; 95; 17, with 2% | 3.8; 5.2; 9.3; 0 | 3,548, 2,384, 3,736 |
| Stalls | 3.0; 7.6; 66; 19 | 4.1; 9.7; 71; 23 | 2.3; 4.8; 59; 7 | 0 |
| Zone | 4.7; 151; 371; 269 | 5.9; 520; 629; 1,323 | 3.0; 14; 54; 1 | 6,011, 4,115, 5,104 |

The cut and the zone of run 2 had under 1% of steal, so the host does not explain those misses. The nodes used 43 to 57% of their cores before a fault, and 38 to 46% before the zone's.
In the outages, 27 to 3,054 further writes got `UNAVAILABLE`, and the generator counted 107,000 to 187,000 as `CONNECTION`. What ended those connections was not traced.

## SSD

Nothing ran beside these. Each run gives the fetch p50 and p99, and then the roofline's, in ms.

| Seed, port | Run 1 | Run 2 | Run 3 | Cores, of 6 | Disk reads/s |
|---|---|---|---|---|---|
| 301, direct | 1.36, 11.3; 0.28, 1.0 | 1.26, 12.0; 0.28, 0.91 | 1.05, 5.6; 0.22, 0.75 | 4.4-4.6 | 70,000 |
| 303, direct | 1.37, 24.7; 0.44, 1.8 | 1.11, 6.7; 0.36, 2.2 | 0.91, 3.0; 0.27, 33 | 3.8-4.1 | 83,000 |
| 301, endpoint | 4.75, 76 | | | 5.4 | 71,000 |

These seeds had 7 to 8 ms near `5cbd4453`, and later [49 to 70 ms](ssd-fetch-latency.md#comparable-ratios) beside other benchmarks. The latter did not recur, and the former lie within these runs' range, so they show no regression.

| `bench tiers`, runs 2 and 3 | Fetch p50, ms | p99 | p50 over the roofline's | p99 over it | Disk reads per fetch: nodes; roofline |
|---|---|---|---|---|---|
| First phase | 1.04, 1.12 | 2.3, 2.6 | 1.00, 1.13 | 0.83, 0.72 | 76, 74; 72, 71 |
| Second phase | 0.91, 1.03 | 1.7, 2.5 | 1.38, 1.36 | 1.44, 1.28 | 54, 53; 48, 48 |

## Earlier builds

The performance page had these figures before. Those of velocity features, backfills, imports and failover times were not measured again.

### Mixed workloads from RAM

These are of `7a9fe061` on three one-core nodes. No seed but 0 was used for tuning, and 2002 and 2004 have a backfill. Each cell has three runs.
During the first, in parentheses, the host took up to 26% of the CPU time.

`tierkv bench compare --seeds 2001-2004 --probe-duration 1s --duration 4s --system SYSTEM`

Capacity is the highest rate with a fetch p99 within 5 ms, in thousands of operations per second.

| Seed | Endpoint | Valkey behind nutcracker | Direct port | Direct port of 0.2.0 | Valkey |
|---|---|---|---|---|---|
| 2001 | (61) 357, 282 | (94) 212, 194 | (1,045) 1,201, 900 | (1,129) 1,899, 1,744 | (489) 565, 732 |
| 2002 | (118) 212, 194 | (133) 238, 199 | (281) 671, 474 | (173) 978, 951 | (109) 565, 566 |
| 2003 | (0) 336, 299 | (0) 251, 212 | (0) 800, 978 | (74) 1,648, 1,600 | (89) 1,419, 1,600 |
| 2004 | (141) 259, 266 | (50) 283, 212 | (17) 532, 548 | (83) 1,162, 1,006 | (0) 1,233, 1,269 |

In the other two runs, the endpoint has **1.2 times** the proxy's capacity, as a geometric mean. The direct port has **0.8 times** Valkey's, and **0.55 times** that of 0.2.0, which has no [replicas](../docs/design/takeover.md#replicas).
Valkey has no persistence here. On other seeds, its capacity with `appendfsync always` was 7,000 to 368,000, and that of Kvrocks at most 30,000.

`tierkv bench compare --seeds 0,2001-2004 --writes-per-read 0.35 --rate 270000 --warm-up 3s --duration 8s --system SYSTEM`

That is 200,000 reads/s and 70,000 writes/s. No request failed, and no answer was wrong.

| Seed | Fetch p99, ms: endpoint | Direct port | Write p50, ms: endpoint | Direct port |
|---|---|---|---|---|
| 0 | (67) **37, 9.3** | (7.6) 3.2, 2.8 | (261) 198, 144 | (119) 109, 109 |
| 2001 | (64) **7.0, 5.4** | (53) 2.9, **6.8** | (168) 147, 141 | (119) 113, 110 |
| 2002 | (482) **30, 6.6** | (45) 3.1, 1.9 | (850) 247, 192 | (168) 145, 135 |
| 2003 | (82) **7.2**, 3.0 | (71) 2.9, 2.1 | (249) 208, 174 | (150) 137, 135 |
| 2004 | (24) **9.4**, 4.6 | (3.2) 2.7, 3.0 | (328) 249, 199 | (147) 147, 140 |

The endpoint's cores are 78 to 97% busy at this rate. The journal has [the profile, and figures for 40 nodes](endpoint-speed.md).

| Through the endpoint | Result |
|---|---|
| Server CPU time over Valkey's: `--seeds 2001 --fetch-width 200 --writes-per-read 0.15 --rate 400000` | (1.18) 1.16, 1.26 |
| CPU time that `TIERKV_STANDBY_INTERVAL=0s` saves at 270,000 operations/s, on seeds 0 and 2001 | 0 to 7% |
| Write p99 with 2,000 updates/s of one key: `tierkv bench stress hot-key` | (198) 203, 208 ms |

### Hot rows on SSD, beside writes

`tierkv bench tiers --steady-phases 1 --ssd-size 60MiB --store-cores 8 --duration 12s --backfill-size 1.35 --disk-stall 2s`

Each of three nodes has one core and 2 MiB of RAM cache. On its direct port it gets 10,000 reads/s in fetches of 200 rows of 1 KiB, and 1,500 writes/s.
The [roofline](../tools/tierkv-bench/README.md#tier-scenarios) issues only the disk reads, in turns with the fetches. These are three runs of `315554a` on an idle virtual machine with 32 AMD EPYC cores
and one disk, read with direct I/O. That commit put only one SSD hit in eight into a full RAM cache; the current code takes all. No request failed.

| Phase | Fetch p99, ms | p50 over the roofline's | p99 over the roofline's | Fetches that wait for the store | SSD writes per node, TB/day |
|---|---|---|---|---|---|
| Before a backfill | 3.4, 3.8, 2.7 | Not comparable | Not comparable | 0 | 0.03-0.08 |
| During it | 3.0, **10.5, 5.2** | 1.25, 1.17, 1.30 | 0.80, **3.65**, 0.48 | 0 | 1.6 |
| After it | 2.5, 2.5, 3.2 | 1.07, 1.06, 1.07 | 0.92, 1.07, 1.62 | 0 | 0.2-0.3 |
| A backfill with a disk stall of 2 s | 358, 363, 409 | | | All during the stall | 1.3-1.4 |
| 7 to 19 s after the stall | 2.5, 2.6, 2.9 | | | 0, 0.06%, 0 | 0.4-0.7 |

In the first phase the roofline made 90 to 95 reads for each fetch and the nodes 78, so those ratios would be too low.

`tierkv bench compare --direct --system tierkv --seeds SEED --writes-per-read 0.15 --caches ssd --rate 460000 --node-cores 2 --generator-cores 5 --store-cores 3 --warm-up 15s --duration 12s`

These are single runs near `5cbd4453`, with replicas and one disk for three nodes. Other benchmarks used the machine's other 18 cores. No request failed. The journal [attributes the misses](ssd-fetch-latency.md#with-replicas).

| Seed, port, operations/s | Fetch p50, ms | p99 | Cores, of 6 | Disk reads/s |
|---|---|---|---|---|
| 0, direct, 460,000, for 75 s | 1.5 | **69** | 5.5 | 69,000 |
| 0, endpoint, 460,000 | 15 | **251** | 5.9 | 70,000 |
| 0, direct and endpoint, 300,000 | 0.9 and 1.5 | **6.6** and **53** | 4.5 and 5.4 | |
| 301 and 303, direct, 460,000 | 1.0 and 1.4 | **7.4** and **7.9** | 4.3 and 4.2 | 70,000 and 83,000 |
| 302, direct, 460,000 | 922 | **1,772** | 4.8 | 109,000, the disk's limit |

With `--seeds 0 --caches ssd` and one core for each node, the direct port's capacity was 224,000 operations/s in one run. That is 6.3 times Kvrocks with its files in RAM.

### While nodes fail

`tierkv bench faults --nodes 12 --zones 3 --store-cores 1 --total-memory 24GiB --rate 300000 --faults FAULT --warm-up 20s --duration 8s`

Fetches of 200 rows from RAM through the endpoints, on one-core nodes at 65% CPU. These are single runs of `c96649aa`, two at a time on 32 AMD EPYC cores; [the journal](hedged-reads.md#results) has later ones.
Rows marked * have three runs of `a0447538` with replica reads, each alone, with `--warm-up 15s --duration 6s`. The host delayed the cores by 24, 61 and 9 s in all.

| Fault | Without replica reads | With them |
|---|---|---|
| None | p99 of 5 and 19 ms | p99 of 8 to 10 ms; 5% more CPU time |
| A node freezes | | The slowest fetch takes 20 ms |
| A node is killed * | The slowest fetch takes 1.0 s | 18, **244** and 20 ms; none fails |
| The same in a store outage * | | **397, 396** and 11 ms; none fails |
| A node freezes in a store outage | | **20 of 10,500 fetches fail** |
| Each node stalls for 50 ms every 10 s | p99 of 48 ms | p99 of 10.3 ms |
| One of three zones freezes, at 220,000 operations/s | | **2.8 s of fetches are late or fail** |

### Velocity features

`tierkv bench compare --direct --seeds 211 --system tierkv --system valkey --velocity MIX`, near `5cbd4453`, on a 32-core AMD EPYC virtual machine that ran several benchmarks side by side. All rows are in RAM.
CPU times are medians (ranges) with `--nodes 1 --runs 3 --duration 4s`, at 100,000 operations/s or 40,000 to 70,000 scripts/s. The journal [has profiles](collections.md#profiles).

| Mix | tierkv | Valkey | Ratio |
|---|---|---|---|
| `mixed`: capacity of three one-core nodes, in thousands of operations/s; one run of each of seeds 211-213 | 308, 800, 461 | 672, 1,273, 1,007 | **0.5** |
| `add-small`: µs for `ZADD` and a trim, 20 members | 3.8 (3.7-5.6) | 3.2 (3.1-3.4) | 1.2 |
| `add-large`: the same, 100,000 members | 9.9 (9.1-10.2) | 3.9 (3.5-4.5) | **2.5** |
| `count-small`: µs for `ZCOUNT` | 0.88 (0.88-0.94) | 1.35 (1.27-1.46) | 0.7 |
| `count-large` | 1.01 (0.99-1.04) | 1.12 (1.07-1.14) | 0.9 |
| `script-small`: µs for a sliding-window script | 9.1 (7.9-9.8) | 8.4 (8.0-10.0) | 1.1 |
| `script-many` | 14.2 (11.7-15.2) | 9.7 (9.2-12.7) | **1.5** |
| `script-large` | 18.9 (13.7-25.6) | 10.1 (8.3-14.3) | **1.9** |

Through the endpoint, with 2,000 updates/s on each of three merchants (`--velocity merchants --rate 60000 --duration 20s`), seeds 211-213 had a fetch p99 of 3.3, 2.9 and 2.4 ms, and a write p99 of 207, 262 and 229 ms.

### Other results

These are from earlier development builds, except the backfill. The [journal](.) has their methods.

| Work | Result |
|---|---|
| Fetch p99 beside an unthrottled backfill (`bench backfill`) | 1.4 times that without it (0.8 to **4.1** in six pairs); **2.5 times** with four times as many writes in flight |
| Capacity of four cores over one | **2.4 times** (1.7 to 3.9 in three pairs) |
| Writes to 4 cores for 15 minutes | 363,000/s, 2.6 times SlateDB's rate over 10 minutes; the slowest took 0.62 s. With saturated cores, **1.16 s** |
| Commits of 40 nodes | 940 PUTs/s, about $12,200 a month; write p50 110 ms, p99 210 ms |
| One field of a hash of 10,000 | 2.6-3.3 times Valkey's CPU time |
| Failover with 480 namespaces on three nodes | 1.5-1.6 s |
| Endpoint on 40 machines, 10 ms between zones: fetch p50 against a Valkey cluster | 1.4 times at 20,000 reads/s, **2.3 times** at 60,000 and **4.2 times** at 120,000. The cluster port is slower |
| `import --bulk`: rows per node CPU second against the socket import | **3.2 times**, with 2.7 times the fetch p99; 6.6 times with 36 namespaces |
| `migrate` of 2 million strings of 256 bytes | 35 s; 0.7 s for the last changes after 51,000 writes/s |
