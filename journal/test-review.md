# Review of changed tests and promises

An independent model reviewer, who wrote none of these changes, compared each with the version before it. A second one reviewed the changes after 5ee787a, a third those after 8c62348, and a fourth those after f52cf7e. The last commit reviewed is 9b282f19.
Unless stated, the verdicts on Rust tests come from reading. The first reviewer restored a6c708e in 68c10f5, which the second checked.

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
| bf8a537, 117e55d, ea05b57 | The promise on abandoned writes got exceptions | **Still weaker** behind a proxy, and for a lost FIN without TLS if the write follows no reply. The exceptions for deletes and for 12 ms are gone |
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
| The outage's nodes get more threads | Restored: one thread above four nodes, and otherwise two |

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
| `test_async_failures.py` | 5ee787a deleted the test that every `flush` raises until a failed write has run | **Still weaker**, with the rule and its promise: consumers that share a client must now call `submit` and `flush` in one task. Since e45ef47 the deleted assertion is a strict expected failure, with one failed write instead of two |

## Changes after 5ee787a

All verdicts come from reading. The restorations above are not repeated.

| Test | Change | Verdict |
|---|---|---|
| `test_endpoint.py`, `fault_matrix.py` (68c10f5) | A read limit, faults of the entry node, and pauses that last until detected | Stricter |
| `test_client_limits.py`, `reply_dropping_proxy.py` | An expected failure must now pass; lowercase commands also lose replies | Stricter |
| Server, `import.rs` (2c5b361) | The key exists before its mirrored delete | Restored by 6def035: the delete of a key that was never copied drops an older export's row, in a server test and against Valkey. [Three rarer deletes](bugs/migration-records-false-deletes.md) are still missed |
| Process, `bulk/migration.rs` | The kill test has 1,000 more keys, which are never deleted | Restored by 55753de: the extra keys are gone. The test computes whether the resume removes over half of the copies. Only then it passes `--accept-removals`, after asserting a refusal that changes nothing |
| Server, `transaction_work.rs` | 600 `HINCRBY`s are accepted | As strict: other commands test the refusal, and that it applies nothing |
| Server, `proxy_limits.rs` | 200 pairs of a large `GET` and a small `GETDEL` in 1 s replace 100 large `GETDEL`s in 3 s | Stricter on time. Since 38da1e9 the former test, whose writes have large replies, runs beside it with its workload and its 3 s |
| Process, `bulk/directories.rs` | Dates without padding need no `--name-order` | As strict: the last file must still win, and another pair needs the flag |
| Engine, `ledger_times.rs`, `clears.rs`, `streams.rs`; cluster, `former_processes.rs`; admin, `restored_copies.rs`; required probes | More crashes and assertions | Stricter |
| Receipts model | A `DEL` can run at any time; one more defect | Stricter. Since 79de7f2 an expiry can follow a rewrite too |
| Tree harness | Ten attempts to open the cache instead of any number | Stricter |
| Cluster harness (8c62348) | A node whose start fails releases its socket | As strict: a real process does so when it exits, and no assertion changed |

## Changes after 8c62348

All verdicts come from reading. Moved helpers, new signatures and added cases are omitted.

| Test | Change | Verdict |
|---|---|---|
| Cluster, `rollback.rs` (14a388f) | A node that has served a copy need not serve the original again | **Weaker**, with the rule: the assertion is an expected failure, because [its fix restored deleted keys](bugs/rollback-guard-shared-with-copy.md). A running original is tested and passes |
| The same | The test of a backup at a new location was deleted | As strict: the guard no longer knows a location, and two tests refuse an outdated copy |
| `tierkv check`, outage (0de82c6) | Through the endpoint, writes may also get `UNAVAILABLE` | Restored: [only `INDETERMINATE` and `OOM`](bugs/endpoint-writes-expire-in-outage.md) are allowed on every port |
| Cluster, `overwritten_claims.rs` (909ed12) | The planted bug runs without reachable witnesses instead of with them | Restored by 406059e, and stricter: all eight scenarios must detect it. They now have a store latency of 20 ms, so that no round fences the owner before its swap |
| Server, `hidden_closes.rs`, `delayed_writes.rs` (cd958f0) | Without TLS, a `SET` whose FIN is lost is an expected failure; the tests of reply probes were deleted | **Weaker** than 38da1e9, whose [fix was undone](bugs/abandoned-write-with-hidden-close.md), and stricter than before it. 4fe7b30 restored the planted bug `no_client_proof`, and with TLS the cases of a later `SET` and of an `HSET` with its `EXPIRE` |
| Process, `bulk/resuming.rs` (87e0b4f) | An expected failure must now pass, but its write waits 10 ms | Stricter than the expected failure. A write within the kernel's tick of the import's start is not checked, and [can be replaced](bugs/bulk-import-replaces-early-writes.md) |
| Engine, `edits.rs` (f5956cb, 20ab43d) | Any of 12 seeds must detect each planted bug, instead of seed 0 | As strict: the correct code must pass the same 12 seeds, instead of 3, so either bug would fail the test |
| Engine, `store_assumptions.rs` (f5956cb) | Two expected failures moved to the cluster tests | Stricter: they must pass, with and without streams and witnesses. An engine without witnesses has no such protection |
| The same (c6abb98) | The late upload with a deadline of one hour must pass | Stricter. A shorter deadline is a new expected failure |
| Cluster, `erasure.rs` (c6abb98) | An expected failure must now pass; its node is first forgotten and restarted | Stricter: the same assertion, a second copy, and the erasure must complete afterwards |
| `test_async_failures.py` (fc5b6bc) | A write behind a failed submit is refused, and the test replays that submit | As strict on order: the final states are the same. The refusal is the fix's cost, and is asserted. One expected failure must now pass |
| Server, `import.rs` (4da6abc) | An `HDEL` of 70,000 fields drops only those | Stricter: the deleted field must still be absent |
| The same (6def035, 05cd9ec) | A mirrored delete has `KEYDELETED`; one step of the test of sources removes the key by another command | As strict: the replies are exact, and the former command is still sent. An expected failure must now pass |
| Process, `bulk/migration_guards.rs` | The refusal may follow a notice about the source's events; a resume from an older copy must fail its cutover | As strict, and stricter |
| Admin, `void_manifest.rs` (c0c1d69) | The repaired sequence must equal the lost one, instead of exceeding it | As strict: it is exact, and a rollback guard refuses only a lower one |
| Admin, `ledger_times.rs` (3bbe41e) | The export starts at the end of the repair, instead of 10 s later | Stricter |
| S3, `connection_limit.rs` (5643013) | The 100 hung connections open after the limit at the start has ended | As strict: the same assertions, and one on that limit |
| `security.rs`, `throttling.rs`, `slow_stores.rs`; engine, `ledger.rs` | Five expected failures must now pass | Stricter: the test of an old export checks more, and the others are unchanged |
| `test_overload.py` (116224e) | The test of slow accepts, which had to pass since 5643013, is an expected failure again | **Weaker** than 5643013, and the same as before it: it passes with either outcome. It failed one run of six, and [that was not diagnosed](bugs/slow-accepts-stop-writes.md) |
| Engine, `drain.rs` (650fd68) | A drain follows an outage | As strict: the same bounds after an outage, and no drain without one |
| `test_redis_py_watches.py` (f52cf7e) | The health check after a crash is a strict expected failure | **Weaker** than 1a38abf, whose [fix for a crash was undone](bugs/health-check-loses-watch.md) because it refused ordinary transactions. The graceful stop must still pass |
| Ledger, ingest and receipts models | Backups, writes before the barrier, and an expiry at any time; four more defects | Stricter. The ingest may now abort after an early takeover, which is the fix's cost |
| Model of abandoned writes | One more covered case, and its defect | Stricter |
| `tierkv check`, failover | It also checks `FLUSHALL` in four cases on both ports | Stricter |

Every new test has a check that can fail, except where an expected failure is not strict:

| Test | Defect |
|---|---|
| `test_client_limits.py` | Three expected failures of `mark_known_issue`, one of them new, also pass if their bug does not show. They cannot fail CI at random, but a fix or a lost trigger goes unnoticed. 5a4f68d made the two in `test_redis_py_watches.py` strict |
| `test_overload.py` | The same for its two expected failures, which depend on timing |
| `bulk_import_fails_if_a_former_owner_took_writes_since_its_start` | It can fail on an overloaded machine: if the import is stopped before `main` and the restart takes over 10 s, the import counts from `main` and succeeds |

## Changes after f52cf7e

The verdicts come from reading, unless they say otherwise. Moved helpers, new signatures and added cases are omitted.

| Test | Change | Verdict |
|---|---|---|
| Engine, cluster and admin harnesses; simulation; `tierkv check`; process, `erasure.rs`; alerts (eebbbeaa) | `late_upload_window` is 0 | As strict: deadlines under an hour had no such wait, and the two tests with a deadline of one hour set the default. The wait itself has only directed tests |
| `tierkv check`, late writes (2c24a32e) | A failed attempt was repeated if the paused node had handed over any namespace, even before or after its pause | Restored: only if its log shows that it had stopped the writes of that key before the pause. A1 and A2 do not apply then. A failure after a real failover is final |
| The same, and simulation's `abandoned_writes.rs` (3054654c) | A1 now outlasts a failback, and so hides a defect of A2 for 6 s | As strict in the simulation: the former scenario still runs, and a longer one must detect the planted bug. `tierkv check` isolates A2 only if the failback comes later |
| Process, `resumed_import_keeps_a_key_deleted_that_it_had_written` (ac1cc0c9) | It passes `--replace-concurrent-writes` | Restored: a second test kills and resumes an import with the default options |
| Server, `arrivals_tests.rs` (49673c79) | Requests that need no probe are 30 ms apart, instead of up to 90 ms | **Weaker**, as [the fix's cost](bugs/fast-retransmission-hides-close.md): a write after 32 ms of idle time needs a system call. The interval of 100 ms is still exact |
| `test_overload.py` (626179cf) | The test of slow accepts must pass, and its clients reconnect | Stricter: the 90% and the 12 s are unchanged, each disconnection counts as a failure, and all nodes stay under load |
| Cache, two tests on a real disk (6a2879de) | The clock is frozen | As strict: the same assertions, which a read of over 50 ms made fail |
| Process, `bulk/resuming.rs` (3852f228) | The import is stopped only once it has reached `main` | As strict, and it ends the defect in the previous table. `write_before_the_ingests_are_open_wins` still stops it at once |
| Compatibility generator | Ledger entries and an open ingest | Stricter. No stored bucket changed |
| Process, `bulk/migration_deletes.rs` (40006cbc) | Two expected failures must pass, by a refusal of the older import | Stricter than before, and **weaker** than their assertions: the import fails instead of omitting the deleted row |
| The same, and `migration_guards.rs` | Older imports pass `--accept-lost-deletes` | **Weaker**, as [the fix's cost](bugs/migration-records-false-deletes.md): an expiry in the source now refuses them. The rows are still exact, and plain deletes must leave the floor |
| Engine, `ledger.rs` (1145fcc2) | The expected failure of a diverged copy was deleted | As strict: a process test must refuse that export in both kinds of import, and the engine must ignore another branch's batch |
| Server, `slow_stores.rs` (69ae35e2) | An expected failure must now pass | Stricter: the same rows of 1 MiB. Rows of 4 MiB are a new expected failure |
| Server, `import.rs` | A mirror's `KEYDELETED` needs `TRUSTSOURCE` before its source can restore the key | Stricter: the former commands are still sent |
| Six more expected failures: `libraries.rs`, `expiry.rs`, `ledger.rs`, `store_assumptions.rs`, `resuming.rs`, `test_async_failures.py` | They must now pass | Stricter: the plain import's test checks more, and the others have the same body |
| Tree harness | It deletes what `list_removed_objects` names | As strict: a new test compares the bucket with the named objects |
| Ledger model; model of abandoned writes | Diverged copies, moves after a failover, an inactive client, a migration; six more defects | Stricter |

Each of these tests was run with its fix undone, and failed at the assertion on its bug:
`connection_from_before_a_failover_cannot_write_after_a_further_move`, `redis_py_pipeline_that_stalls_while_its_slot_arrives_does_not_undo_its_delete`,
`write_that_the_successor_redirects_during_the_move_does_not_undo_its_delete`, `direct_write_that_equals_a_later_redirected_one_overtakes_the_earlier_ones`,
`ioredis_pipeline_that_is_split_fails_only_after_a_crash`, `snapshot_omits_a_log_that_is_stored_too_late_for_a_running_takeover` (with and without a stream), and the three of g-server-4 and v-core-1.
None of them needed `HOLD_RETENTION`, which now has a unit test that fails without it.

| Test | Defect |
|---|---|
| `test_writes_recover_on_a_store_that_accepts_connections_slowly` | It allows 12 s of real time for a recovery that [took up to 11 s](bugs/slow-accepts-stop-writes.md) beside a compiler. It passed six of six runs on a busy machine |
| `last_row_of_a_key_wins_although_it_has_expired` | It fails if an export takes over 5 s to read the key |
| `slow_reply_lengthens_no_ttl` | It allows 1 s of real time for the error of a copied expiry time |
| `glide_write_succeeds_at_a_node_that_regains_its_slot_at_once` | This expected failure accepts any reply but `OK`, not only the error of its bug |

## After `9b282f1`

An independent model tester found no existing test weakened up to `6686a61`.
Another found the two tests that replace `rate_limit_of_the_floor_defers_ambiguous_rows_and_loses_none` **not as strict**. That no row applies during the rate limit is now [an expected failure](bugs/migration-floor-misses-later-deletes.md),
only other tests cover an `HDEL` that is not written again, and the test of the prompt read would also pass on a slow machine.

## Restorations after 0.3.0

An independent model reviewer listed the fault tests that had been weakened up to 0.3.0. Each was run again with its earlier limits. Another one read the results, and judged them as strict unless stated.

| ID | Test | Result |
|---|---|---|
| N53 | No random seed had enough namespaces to delay a witness change | Added: `seeds_pass_with_many_namespaces_on_each_node`, which requires that delay. With the delay on every node, 331 cluster and simulation tests still passed and detected their planted bugs |
| N54 | A pipeline of loads that take 600 ms | It still fails, and is [an expected failure](bugs/slow-loads-fail-long-pipeline.md). The case of 500 ms remains |
| N56 | The slow-clock test of replicas, and its two planted bugs | Restored with its timing. A read's round now carries the clock too, which hides `mark_omits_clock` there, so a second scenario detects it on an owner without witnesses |
| N57 | A link that heals after 1.9 s | Restored; it passes |
| N57 | Client buffers of 1 MiB | Restored. Its 64 writers no longer fill them, so it also runs with 256 |
| N58 | A rolling restart without any error, on the shard port | [An expected failure](bugs/entry-restart-fails-calls.md). The original test, on the direct port, had stayed |
| N58 | The Python model ordered a `DEL` after the submits of all consumers | Not restored. It tested a shared client that no longer exists. A replay by another writer is a new, concurrent attempt, and `ERASE` blocks it |
| N59 | With erase blocks, "already ran" counted as refused | Restored: the request must have applied, unless its key was blocked at that point of the history |
| N59 | With erase blocks, no `CORRUPT` key was erased and read again | Restored |
| N59 | The simulation never had the default settings | Added: `seeds_pass_with_every_feature_and_default_settings` |
| N60 | A burst of 1,000 disk reads must not be submitted by the event loop | The test was wrong for [the present design](ssd-fetch-latency.md), in which the loop submits while the device completes reads: it passed 712 of them. The replacement sends the same burst to a mock device that hangs, and allows 32. An independent model reviewer judged it **still weaker** |
| N61 | Planted bugs that need other settings | Unchanged. Each scenario also runs with the defaults, in which a second rule hides the planted bug |
| N62 | 200 hedged fetches instead of 300 | Restored, with the added writes |
| N62 | A claim that loses to a swap in flight is repeated | Unchanged. The engine's harness has no ownership loop, which does the same in a node |
| | `tierkv check` passed if no namespace ever had a replica | It requires one in its own clusters of three or more nodes |
| | The scenario `upgrade` did not run in CI | It does, with this release as both binaries |
| | The checker of collections accepted `APPLIED` beside an error on a first attempt | It accepts that only for a repeat |

## Backlogs and the rate limit

[The second fix of abandoned backlogs](bugs/contended-backlog-is-slow-or-refused.md) changed these tests.

| Test | Result |
|---|---|
| Backlogs with client buffers of 4 MiB: a forwarded contended one, and an idle connection's first write | Restored as [expected failures](bugs/slow-contended-backlog-exhausts-buffers.md). They had passed because a write ran without evidence |
| A backfill beyond the client buffers starts behind an overwrite | Not restored. It demanded that bug itself: the write replaced a recorded later one, although its client could have closed |
| A proxy with default buffers, and a proxy on the direct port | Restored. The deletes pass, and the overwrites are [expected failures](bugs/backlog-behind-other-proxy.md). The planted bugs of those cases run on the endpoint |
| A backlog keeps half of its rate beside overwrites | Restored; it passes |
| With 4 MiB, a backlog loses only its write to a deleted key | Restored with its sizes. The hold now fits, so it expects no error, and a case with 400 KiB expects that one |
| Eight connections wait for a rate limit | Restored as [an expected failure](bugs/rate-limit-refuses-many-connections.md) |
| The reply times of expiry commands under a rate limit | Restored with its input. The old times showed when commands started; all now start after 1 s, and their replies are paced |

Independent model reviewers judged these later changes **weaker**, and they are not restored:

| Test | Change |
|---|---|
| Replica seeds | Up to 1,000 instead of 90 may reach the rare paths |
| `planned_move_waits_*` | Its writes start 1 s later. The former timing is [an expected failure](bugs/planned-move-misses-early-rows.md), which accepts only a cache miss |
| Short scripts in one transaction | They share 3 s instead of 0.5 s. The former limit is an expected failure |
| Rows of replicas | 14% instead of 10%. The promised 8% is an expected failure, and 10% a non-strict one |
| The reply to a forwarded write on a slow link | Real processes use a `write_timeout` of 2 s against the limit of 5 s. A test on simulated time has the default, as has a non-strict expected failure on real processes |
| A copy's cache directory after rolling restarts | An expected failure, because [its fix restored deleted keys](bugs/rollback-guard-shared-with-copy.md) |
| The required probe `disconnect_for_unsettled_write` | It is now `lost_write_expired`. The disconnect remains for owners of 0.3.0, and `unsettled_write_to_an_owner_without_expiries_closes_its_connection` tests it |
| `node_stays_within_its_limit` | Its nodes now default to at most four threads |

`node_that_has_served_a_copy_does_not_block_the_running_original` is **weaker**, with [the rule](bugs/older-peer-discards-guard.md), and had no independent review. Its case of an equal location is the expected failure `known_bug_node_that_has_served_a_copy_at_an_equal_location_joins_the_original`, with the same steps and assertions.
In return, `node_of_the_original_stops_an_older_copy_at_an_equal_location` is no longer an expected failure.

`test_kernel_settings_drop_a_client_with_an_unacknowledged_reply` failed once because its control restored no key on the shard port, and 18 of 45 on the endpoint. The retransmissions of the reply and of the write raced.
The reply now stays lost until the write has arrived, which is the worst case for the shipped settings too. The assertions are unchanged.

`test_no_node_takes_over_from_an_owner_whose_activation_is_overwritten` failed once in its setup: no status listed the namespace as served just after a successful read, presumably because its handover had begun. It now finds the owner in the logs.

`test_node_without_peer_tcp_fails_over_promptly` and the test of a relayed link have their original limits again.

`test_writes_recover_on_a_store_that_accepts_connections_slowly` requires 90% again. Its relay [was wrong](bugs/slow-accepts-stop-writes.md): it accepted 46 connections a second on calm cores and 22 on busy ones, instead of 50. It now keeps the rate, and delays requests less. An independent model reviewer judged it as strict. Without the flag `--direct-writes`, which it lacks, 0.1.0 fails in 7 of 7 runs, with 83 to 86%.

The scenario `failover` enforces [its 2 s](bugs/second-failure-fails-over-late.md), unless `/proc/stat` shows that the hypervisor took over a quarter of a core in some second of the run. The limit is then 5 s. That reviewer judged the exception **weaker** than 0.3.0. A test on simulated time limits a failover to 14 store requests in sequence.

Since an owner ends its links after a jump of its monotonic clock, `entry_node_whose_monotonic_clock_jumps_disconnects_instead_of_answering` expects the counter 10 instead of 11.
`known_bug_write_expires_in_a_hidden_suspension_of_its_owner` turns that rule off, because simulated nodes share one monotonic clock. An independent model tester judged the first as strict, and the second **weaker**.

Seed 1451 of `tierkv-simulation --request-path`, beyond those of the test suite, fails: with a paused owner, a write ends with its connection after 5.3 s instead of 5 s. It was one of 1,650 seeds, and was not traced.
