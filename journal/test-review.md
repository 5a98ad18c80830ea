# Review of changed tests and promises

An independent model reviewer, who wrote none of these changes, compared each with the version before it. A second one reviewed the changes after 5ee787a. The last commit reviewed is 8c62348.
The verdicts on Rust tests come from reading. The first reviewer restored a6c708e in 68c10f5, which the second checked.

## Changes up to 0d1a70d

| Commit | Change | Verdict |
|---|---|---|
| 4efb97e | No seed combined real damage with wrong 404s | Restored, with one exception, in which it is **still weaker**: the oracle excuses ranges whose withdrawal needs a really damaged object. That is [an open bug](bugs/real-damage-blocks-withdrawal.md) |
| f2c6f87 | `CORRUPT` was accepted for 30 s after a misread | Restored: 2 s remain, for downloads in flight |
| 13a90de | A replaced owner without witnesses was killed | Restored by 3c9e1f0. Several processes can now be replaced at once |
| be1539e | The scan oracle omitted keys that can expire | Restored. The `PING` that hid stale maps is gone too |
| b666e4a | Two required probes were removed | Restored: `engine.leader_finds_seal` and `engine.stream_log_renamed` are required again. Of the 600 seeds, 11 and 10 reached them |
| 93a6c52, 6ca5450 | No ingests in the default seeds; two writes in the log model | Restored by 681047b |
| a6c708e | The endpoint test allowed any read pause, and ran no fault of the entry node | Restored: no read error, 2 s for a fetch, and four faults of the entry node. Its graceful restart may repeat no write |
| 63fe134 | Half of the reads of a former owner are single; some clients prefer long transactions | As strict. No oracle or required probe changed, both earlier workloads remain, and the forced SSD reads apply only to two new planted bugs |
| bf8a537, 117e55d, ea05b57 | The promise on abandoned writes got exceptions | **Still weaker** behind a proxy, and for a lost FIN without TLS. The exceptions for deletes and for 12 ms are gone |
| 781e079 | Failover lost its limit of 2 s | Restored in the guarantees |
| e5d4d7a | A cluster-port scan could miss keys | Restored: it is complete or fails |
| 77de0be | "Service resumes once faults stop" was removed | Restored, except where the guarantees name a step for the operator |
| e6ee91a | P4 starts at the seal, not at the claim | As strict for clients: a successor serves only after the seal, and includes what the stream committed before it |

The seven changes in [scenarios.md](scenarios.md#where-the-test-was-wrong):

| Change | Verdict |
|---|---|
| Partitions must block a datagram | Stricter |
| The outage excludes its first 6 s, and sends no `DEL` of an absent key | Restored: `send_early_writes` covers the 6 s, and sends the `DEL`. That may get `UNAVAILABLE`, but no success |
| Most outage writes create rows | Stricter: the queues now fill, and must |
| Hedges are counted from one sample later | As strict: no node can react before the first refusal, and the limit is unchanged |
| The churn must send 99% of its writes | Stricter |
| Overlapping GETs are counted for each node and interval | Stricter: other intervals' hedges excuse nothing. Two nodes cannot share a fetch |
| The outage's nodes get more threads | **Still weaker**: with 2 threads a 1 GB queue missed the drain limit, and with 32 the memory limit failed once. Run both again |

## Changes since 0d1a70d

Moved helpers, new signatures and added cases are omitted.

| Test | Change | Verdict |
|---|---|---|
| Server, `expiry.rs` | One read in an outage now gets `UNAVAILABLE` | As strict: its answer would show an expiry before an earlier write. The served case remains with a later expiry |
| Server, `interleavings.rs`, `failures.rs`, `libraries.rs` | One outcome instead of two; both ports; a named library | Stricter |
| Server, `import.rs`; process, `bulk/ingest.rs` | Other exact replies and counts | As strict: they follow the ledger's new rules for `DEL` and `HDEL` |
| Server, `proxy.rs` | A cross-slot delete is refused | As strict. Split receipts and unread deletes are still tested |
| Server, `keyspace.rs`; `test_stale_slot_map.py` | `SCAN` may repeat keys and fails in a partition; `DBSIZE` fails | As strict on completeness. The repeats and errors are the fix's cost, and the errors are asserted |
| Server, `keyspace.rs`; `clients/history.rs` | Five tests were deleted | As strict: scans from the store and the guesses at a map's age are gone. New tests wait 200 s and name no library |
| Simulation, `keyspace.rs` | Two planted bugs were deleted, and three moved | As strict: the code of the two is gone, their scenarios still run, and the three must still be detected |
| Admin, `streams.rs` | Fewer keys are `CORRUPT` after a repair | Stricter: all other keys must have their latest value |
| Commands, `glob.rs`, `table.rs`; the differential test | Errors omit the argument | As strict: the texts are still exact |
| Clock model; simulation's abandonment and expiry; `tierkv check` | More defects, commands and histories | Stricter |
| Identity and clock models | A stale read is excused only with `presume_exit`; a restart without witnesses | Stricter |
| Cluster and simulation: identity, membership, ledger | Six tests set `presume_exit` | As strict: they test that mode's rules, and new tests cover the default |
| Simulation, `recovery.rs`; cache | No restart for a node without its disk; a directory that cannot be locked does not open | Stricter |
| Cluster, `planted_bugs.rs` | Outages cover only manifests; more attempts | As strict: otherwise the new registration check hides the planted bugs, which must still be detected |
| Simulation, `abandoned_writes.rs` | No `FLUSHALL` beside the checked rows; one planted bug has a directed scenario | As strict: `FLUSHALL` has seeds of its own |
| Server, `libraries.rs` | The survivor's challenges fail | As strict: the same assertions, in the state that still reaches them |
| Simulation, `clocks.rs` | After all nodes pause in an outage, a cached read must fail instead of succeed | **Still weaker**, as the cost of a safe `node forget`. P6 now states the exception, and the old assertion is an expected failure: the nodes receive the same as ones that were forgotten while paused. A second test makes that assertion after a gap that is too short for `node forget` |
| Simulation's random seeds; cluster, `random_faults.rs` | An operator forgets former processes whenever a status asks | Restored for plain crashes: the operator acts only in a run that has replaced a machine or damaged a transfer |
| `test_async_failures.py` | 5ee787a deleted the test that every `flush` raises until a failed write has run | **Still weaker**, with the rule and its promise: consumers that share a client must now call `submit` and `flush` in one task. The deleted assertion is now an expected failure |

## Changes after 5ee787a

All verdicts come from reading. The restorations above are not repeated.

| Test | Change | Verdict |
|---|---|---|
| `test_endpoint.py`, `fault_matrix.py` (68c10f5) | A read limit, faults of the entry node, and pauses that last until detected | Stricter |
| `test_client_limits.py`, `reply_dropping_proxy.py` | An expected failure must now pass; lowercase commands also lose replies | Stricter |
| Server, `import.rs` (2c5b361) | The key exists before its mirrored delete | **Weaker**, with the rule: a key that the source deletes before it was copied gets no ledger entry, so an older export can restore it. That is [a fix's cost](bugs/migration-records-false-deletes.md), and has no expected failure |
| Process, `bulk/migration.rs` | The kill test has 1,000 more keys, which are never deleted | As strict on data, but an **easier workload**: it avoids the guard that sometimes refused this correct resume without `--accept-removals` |
| Server, `transaction_work.rs` | 600 `HINCRBY`s are accepted | As strict: other commands test the refusal, and that it applies nothing |
| Server, `proxy_limits.rs` | 200 pairs of a large `GET` and a small `GETDEL` in 1 s replace 100 large `GETDEL`s in 3 s | Stricter on time. The former test, whose writes have large replies, is restored beside it |
| Process, `bulk/directories.rs` | Dates without padding need no `--name-order` | As strict: the last file must still win, and another pair needs the flag |
| Engine, `ledger_times.rs`, `clears.rs`, `streams.rs`; cluster, `former_processes.rs`; admin, `restored_copies.rs`; required probes | More crashes and assertions | Stricter |
| Receipts model | A `DEL` can run at any time; one more defect | Stricter. Expiry still cannot follow a rewrite, which is [an open bug](bugs/erasure-complete-with-later-value.md) |
| Tree harness | Ten attempts to open the cache instead of any number | Stricter |
| Cluster harness (8c62348) | A node whose start fails releases its socket | As strict: a real process does so when it exits, and no assertion changed |
