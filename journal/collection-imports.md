# Collections in export, import and migrate

## Problem

An export wrote a sorted set, set or list as a row without a value, which an import takes for a removal. `migrate` skipped them as unsupported.

## Design

The other options were argued, not built.

| Question | Chosen | Other option |
|---|---|---|
| Export layout | New columns `type` and `members`. Only a file with a collection gets version 3, which 0.2.0 refuses | Members in `fields`, where existing readers would take them for hashes |
| Operand of `IMPORT` | The stored encoding, which the owner validates in linear time | An argument for each member: the owner would sort them, and a list can exceed the argument limit |
| Seed of a sorted set | From the import's ID, so that a resumed import sends the same bytes | From the key's position, which a client does not know |
| Reading the source | The whole key in one transaction | `ZSCAN` pages, which are no snapshot and do not exist for lists |
| Trim or delete in the source | Keyspace events; without them every lost member counts | Counting none, which would let an older file restore a removed member |

The source reports an emptied collection with the same events as a trim followed by `DEL`, so it counts as a deleted key.
`validate` accepted a member with two scores; imports add that check.

## Measured

`python3 -m benchmarks.import.collection_tools --total-member-count 900000`: a third of each type, members of 16 bytes, one node with two threads, and the stand-in with S3 latency.
**This is the dev profile (`opt-level = 1`), with all processes on three cores of a saturated machine**, so only the ratios mean much. Each copy was compared with its source.

| Seconds | 90,000 keys of 10 members, one run | 9 keys of 100,000, six runs |
|---|---|---|
| `export`, including its wait of 1 s | 1.8 | 1.5 to 1.6 |
| `import` | 2.2 | 0.6 to 0.9 |
| `import --bulk` | 1.3 | 1.2 to 1.5 |
| First copy of `migrate` | 6.9 | 0.9 to 1.3 |
| Cutover with comparison | 20.1 | 1.9 to 2.4 |

The worst gap was the load on the live source: each round read every changed window again. A collection above 1,000 members is now read at most once in 100 µs per member,
except for its delete and the cutover. With 500 updates/s on three windows of 100,000 members for 10 s, in three alternating runs:

| Valkey | Every round | Limited |
|---|---|---|
| CPU seconds | 3.2, 3.2, 3.2 | 1.0, 0.8, 0.9 |
| MB sent | 385, 410, 450 | 16, 16, 16 |
| Update p99 in ms | 40, 37, 47 | 16, 14, 9 |

With windows of 10 members, the same load took 0.7 CPU seconds at a p99 of 9 ms. The comparison of small collections is the next gap; it was not profiled.
