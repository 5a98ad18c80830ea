# Reads that wait for a marked batch

## Problem

Enabling [replica reads](replica-reads.md) raised the endpoint's fetch p99 from about 2 ms to 9-34 ms, at 70% CPU.
In a term, the owner's reads of a written key wait from the commit's round until the batch is visible (Q3). With skewed keys, nearly every fetch has such a key.

The round takes a fraction of a millisecond, and making 160 batches visible about 0.8 ms. But the stream's task was an ordinary control task: those share a fifth of a busy loop.
After the votes, and after each slice of 75 µs, it waited behind all others, among them the tasks of 160 replicas. A profile does not show such a wait.

## Options

| Option | Result |
|---|---|
| Mark and publish 24 namespaces at a time | Not built: seven round trips in sequence for each commit, and the loop's share still stretches each |
| A waiting read publishes its namespace | Not built: a second caller of the publication, which must agree with the stream's state |
| Make all batches visible, and feed the replicas afterwards | [Added later](direct-port-capacity.md#changes). It halves the 0.8 ms |
| **The stream's task precedes other control tasks, and does not yield while a batch is exposed** | Chosen. It delays every request of the loop by about 5 µs for each written namespace, ten times a second |

`tierkv bench compare --seeds 1 --writes-per-read 0.35 --rate 270000 --duration 5s`, on a shared Intel Xeon machine; the last two rows ran alternately:

| Variant | Fetch p99, ms | Write p50, ms |
|---|---|---|
| No terms | 1.6, 2.5 | 141 |
| Terms | 9.1, 17.6, 34.0 | 151 |
| **Terms, with both changes** | 4.3, 4.3, 3.0 | 130 |

The two changes were not measured separately, and the last row also has [the other changes of the request path](endpoint-speed.md).
What remains is the round, the wait for the loop's next turn, and the publication. That lengthens the fetch p99 below capacity, but [does not limit the capacity](direct-port-capacity.md#scheduling-and-q3-no-gain).
