# The deterministic simulation

## Problem

The model checker covers the rules but not the code, and `tierkv check` runs in real time and cannot replay a
failure. We needed the real nodes under a million fault schedules, each repeatable, at 25 ms of CPU a seed or less.

## Who runs the tasks

`tokio::sync::watch` picks one of eight wait lists with a thread-local generator, so the order in which it wakes tasks
differs between runs. Seeding that generator needs `--cfg tokio_unstable`.

| Option | For | Against |
|---|---|---|
| Tokio's scheduler with a seeded generator | The least code | Every build needs the flag, or the tests are not deterministic. Tasks run in FIFO order only. Not tried |
| `turmoil` or `madsim` | Ready-made hosts and networks | Their sockets replace ours, which are already injected. Not tried |
| Our own scheduler inside one `block_on` future. Chosen | No flag. Woken tasks are sorted by number, so the wake order does not matter. It can reorder and stall tasks, and pause a process after an exact number of polls | 300 lines. Two `watch` waiters inside one `FuturesUnordered` could still differ; `--replay` would show it |

Tokio still supplies the paused clock and the timers.

## Cost

A typical seed has about 300 requests, 6,000 polls and 4.7 simulated seconds. On a shared AMD EPYC it took 24 ms of
CPU on 10 threads without link-time optimization, and 15 ms on one thread with it; the two effects were not separated.
The profile is flat; the allocator leads with 6%.

## What the random seeds detect

Of 1,000 seeds at commit 13a90de, with all kinds of fault, this many failed under each planted bug:

| Failing seeds | Flags |
|---|---|
| Over 500 | `no_if_match`, `serve_before_activation`, `evaluate_committed_only`, `ack_before_publish`, `no_request_ids`, `gc_unpublished`, `embed_early_ack`, `no_adjacent_runs` |
| 35 to 183 | `no_failure_record`, `early_duplicate_reply`, `drop_any_tombstone`, `no_confirmation`, `early_confirmation`, `gc_pending`, `no_segment_verification`, `no_reply_etag_check`, `early_failure_reply`, `embed_no_rewrite` |
| 1 to 15 | `no_segment_create_only`, `stale_cache_fill`, `lookup_accepts_any_manifest`, `skip_unreadable`, `no_revocation`, `no_etag_void_test`, `embed_no_carry`, `no_consent_without_witnesses`, `report_not_applied`, `no_head_read_after_restart`, `no_sticky_redirect` |
| None | `no_nonce`, `no_read_after_void`, `no_third_read`, `no_pin`, `gc_later_epoch`, `head_read_overwrites_epoch`, `stateless_consent`, `revoke_before_claim`, `revoke_head_writer_only`, `small_revocation_quorum`, `new_set_only`, `old_set_only`, `no_clock_confirmation` |

The last row led to three more faults (late replies, manifests torn to no bytes, interrupted takeovers) and to the directed
scenarios. `gc_later_epoch` could not fail at all as it was planted: the swap that follows an orphan scan already fences a
former owner. The flag now skips that swap too. Tests search for a failing seed instead of naming one, because any change
to a node changes what every seed does.

Two later gaps were in the workload:

- A former owner that [answered from its SSD](direct-ssd-reads.md#what-failed) passed all seeds. It was asked with pipelines of up to 12 reads, in which one read from RAM confirms
  the namespace for all. Half of those rounds now use one connection for each read. Of 1,200 seeds, 1 then failed under `unconfirmed_ssd_read` and 2 under `unconfirmed_filter_miss`.
  That is too few, so their tests force rows onto the SSD, and each has a directed scenario.
- Only 71 of 20,000 seeds lost a forwarded `WATCH`, so any change had one chance in eight to fail the required probes. Half of the proxy clients now
  prefer long transactions: 42 of 600 seeds.

## Bugs found

1. **`ERASURE` said `complete` too early** (3 in 40,000 seeds). A duplicate PUT applied after the cycle's orphan scan and
   brought a deleted log segment back. Reading the code then showed a worse case, which no deadline bounds: erasure waits
   for a paused former owner, and that owner uploads its old memtable when it resumes, just before it acknowledges the
   purge. The owner now waits for uploads in flight after the purge, and scans again. Tests:
   `erasure_waits_for_delayed_uploads`, `erasure_covers_the_uploads_of_a_resumed_former_owner`.
2. **An expired key came back** (1 in 40,000). A wrong wall clock had pushed the namespace clock 21 s ahead. Witnesses held
   the time of the expiry, all nodes restarted, and the successor's wait of `max_clock_skew` was far too short. Witnesses now
   vouch only for times up to the owner's wall clock; a later time is published. Test:
   `expiry_survives_a_restart_while_the_namespace_clock_is_ahead`.
3. **Keys expired an hour early.** This was the cause of bug 2: an activation adopts the wall clock, and the check of that
   clock ran only every 2 s. It now also runs just before an activation. Test:
   `successor_whose_clock_has_just_jumped_expires_no_key_early`.
4. **`ERASURE` was early again** (seed 218,482 of the first long run, which was then stopped). A claimant that had been
   superseded kept retrying the upload of an embedded batch. The purge fenced serving namespaces, but not an activation in
   progress. It needs a deadline of a few minutes or less, because an activation ends after 20 s. A node now refuses a
   purge while it activates that namespace. Test: `erasure_waits_for_a_superseded_activation`.
5. **An intact segment was declared corrupt** (seeds 343,599 and 469,942). While every download had a flipped bit, three downloads of one
   short block were damaged identically, which the store layer took for proof. It now needs four equal downloads, and one
   more for each that differs. Test: `chance_repeats_of_a_damaged_download_are_not_corruption`.
6. **The only intact manifest was overwritten** (seed 1,061,699). An upload stored one flipped bit, and the read-back flipped
   the same bit, so the void object looked intact. The owner took its swap for published, and its next, also damaged, swap
   replaced the head. An intact download now needs a matching MD5 ETag or a second intact download. Test:
   `download_that_undoes_the_damage_of_an_upload_is_not_an_intact_manifest`.
7. **A retry storm never ended** (seed 363,199). Hundreds of clients resent `ERASE` after each timeout. With 263-byte batches and a write
   timeout of 208 ms, their own retries kept the queue longer than the timeout while the node committed at its limit. The queue's size
   limit does not help, because a full queue is still too long. Now a namespace refuses writes with `OOM` once its commits have left timed-out
   writes behind for a whole timeout, until that backlog is gone. Refusing at the first late commit would also refuse after every short stall
   of the store. 5 of 12,000 seeds reach the refusal. Test: `retry_storm_ends`.
8. **`SCAN` listed a key that `GET` had reported expired** (seed 75,036,538 with `--ingests`, at a105dfd). A node that scanned another node's namespace from the store
   judged expiry by its own, slower clock. A faster clock omitted a key that the owner still served. The scan now takes the time from the report
   that it already requests from the owner. If the owner does not answer, the two can still differ by the skew of their clocks. Tests: those of `scan_uses_local_clock`.
9. **`SCAN` saw a delete before `GET` did** (seed 81,032,524 at a105dfd). Such a scan read a `FLUSHALL` that was in one manifest, while its owner needed another second for the
   second manifest and still served the keys. A late reply to any swap has the same effect. The scan now waits until the owner reports that batch as visible; manifest numbers
   would not do, because the owner had published the first one. An owner that never answers is still not awaited. Test: `scan_does_not_see_a_delete_before_reads_at_the_owner_do`.

Each test failed before its fix.

## Open

- **A cluster scan can miss a whole namespace in a partition** (seed 85,057,074 at ba27a72). The client's slot map named only a node that was not the owner, and that node returned no keys.
  The likely cause: the map came from a node on the other side of the partition, which had declared the owner failed. `confirm_client_map` asks only the peers that it considers live
  which maps they have sent. The trace does not record a map's sender, so the cause is not proven.
- **A node that cannot lock its cache directory receives two namespaces a minute** (seed 81,078,642 at ba27a72). Each warm-up step starts with a cache purge, which fails,
  so each move waits for the whole `warm_up_timeout`. The former owner serves meanwhile, but convergence exceeds its 120 s.
- One seed below 1,000,000 spent many minutes in the history checker's `ConfigurationSet::insert`, and was stopped without a
  verdict. Its number was lost. Forty unanswered expiring writes and some deletes reproduce the symptom: the limit counted
  configurations, while each insert compared with all earlier ones. Interchangeable expiring writes are now tried once, and the
  comparisons have a budget, so such a seed passes or fails with its number. That the lost seed had this cause is not proven.
- One replay in 2,000 differed (seed 1,699, in 2 of 6 attempts), with equal traces in separate runs. The likely cause was several held
  requests of one connection waiting on a `watch` channel; they now wait on a `Notify`. After that 4,000 replays were equal.
  The seed's schedule had changed by then, so the cause is not proven.

## Checks that were wrong

- **Reachability** took every segment in a run index for live. A compaction in progress leaves consumed segments listed,
  below the run's `first_position`. The check now skips those.
- **Erasure** demanded that no upload ever applies late, which no owner can ensure. It now exempts an unnamed object that was
  stored later than the documented wait after its last request, or by a replaced process. The final check has no exemption.
- **Erasure progress and the rollback guard** assumed that every node has its disk. A node that fails to lock its directory
  at its start runs without it until a restart, so erasure stays pending and it saves no manifest numbers. Both are
  documented, and both checks now restart such a node first. Retrying the lock would be better, but the disk's identity is
  part of the node's registration.
- **The marker search** relied on the default of no compression. When the default became LZ4, it could have missed markers
  in table segments without any test failing. Runs with markers now turn compression off themselves.
- **Recovery from damage** (seed 363,199) was first taken for too heavy a check. Four clients pass (commit 7b4c32b), but that is a
  lighter workload, so the check keeps the burst; see bug 7.
- **Convergence** had 60 s, which is also the longest probation of a node that has failed repeatedly. It now has both.
- **The heap in an outage** grew in steps that doubled. That was the scheduler's own task table, which now reuses its slots.
- **The search of a release binary for flag names** found only 5 of 42 names in a binary that had them all, because the
  compiler inlines short comparisons. The script looks for the variable's symbol instead.

## A namespace without an owner for a minute

Seed 837,699 of a million failed at 96cbc88. A node that had failed repeatedly was in its 60 s probation, and had last seen the
owner of one of its namespaces serving. That owner then finished a release that its skewed clock had started, and became active
again. The target slept through its probation, the owner was no longer the target, and each redirected clients to the other.
A target now asks the owner once a second while a move is delayed, and takes over as soon as the owner is idle.

## Earlier long runs

| Code | Seeds | Failed | Cause |
|---|---|---|---|
| ae42e3b with a5df9aa applied | 0 to 999,999 | 3 | 343,599 and 469,942: an intact segment was declared corrupt, fixed in 7b4c32b. 363,199: a retry storm, which nodes now end with `OOM`. One more seed has no verdict: its history search, then unbounded, was stopped |
| b044199 with 7b4c32b applied | 1,000,000 to 1,099,999 | 1 | 1,061,699: a damaged manifest was read as intact, fixed in 405c3c7 |
| 6f68643 | 1,100,000 to 1,139,999 | 0 | |
| 6f68643, with `--replay` | 0 to 3,999 | 0 | |
| 96cbc88 | About 990,000 of 0 to 999,999 | 1 | 837,699, above |
| a105dfd, with `--ingests` | 80,000,000 to 80,099,999 | 0 | |
| a105dfd | 81,000,000 to 81,139,999 | 4 | 81,071,916 and 81,127,331: bug 8. 81,032,524: bug 9. 81,078,642: open |
| ba27a72, with `--ingests` | 84,000,000 to 84,047,999 | 0 | |
| ba27a72 | 85,000,000 to about 85,057,000 | 1 | 85,057,074: open |

The last four runs used the release profile, which has no debug assertions.

## Public bugs of other systems

Each test covers the kind of fault behind a report. Run one with `cargo test -p tierkv-CRATE TEST`.

| Report | Kind of fault | Crate | Test |
|---|---|---|---|
| Bitcask 82 | A merge drops a tombstone but not its value | simulation | `deleted_keys_stay_deleted_while_the_tree_grows_and_shrinks` |
| | | tree | `tree_matches_the_model` |
| Badger 2278 | Runs lose their order as the tree changes size | simulation | The same, with the manifest order check |
| ScyllaDB 20044 | Compaction runs while segments change hands | simulation | `former_owner_is_harmless_wherever_it_was_paused` |
| | | tree | `merge_resumes_after_each_restart_without_double_space` |
| SlateDB 938 | One read path skips the expiry check | simulation | `no_read_command_returns_an_expired_value_or_the_value_below_it` |
| SlateDB 604 | A segment is deleted under a read | simulation | `read_pins_its_segment` |
| SlateDB 1028 | An upload is collected before its swap | simulation | `unpublished_uploads_survive_garbage_collection_at_any_age` |
| Neon 5878 | A late DELETE meets a reused name | simulation | `deletes_that_apply_after_a_restart_remove_no_live_segment` |
| Neon 4326 | A crash leaves an untracked object | simulation | `crash_at_any_request_leaves_no_orphan_and_no_deleted_value` |
| SlateDB 352, 1682 | A paused writer publishes after a takeover | simulation | `former_owner_is_harmless_wherever_it_was_paused` |
| etcd 741 | A replaced leader answers reads | cluster | `paused_owner_serves_no_deleted_key_and_gets_its_namespaces_back` |
| | | server | `former_owner_never_serves_a_deleted_key` |
| SlateDB 766 | A writer is fenced by its own retried PUT | simulation | `put_that_applies_despite_an_error_counts_once` |
| Iceberg 3717 | A commit applies after its read-back | simulation | The same, with five delays |
| ScyllaDB 1291 | A slow read caches a deleted value | engine | `slow_read_does_not_cache_a_deleted_value` |
| RisingWave 24508 | Damage stays in the disk cache | cache | `damaged_files_and_faults_never_give_a_wrong_answer`, `damaged_page_costs_only_its_rows_and_heals` |
| | | store | `damaged_downloads_are_fetched_again_and_never_count_as_corruption` |
| Pebble 466 | A checksum failure reads as "not found" | tree | `flipped_bit_at_any_offset_loses_at_most_one_block`, `missing_or_truncated_object_never_exposes_an_older_value` |
| Loki 5267 | A queue grows through an outage | simulation | `long_outage_bounds_the_heap_and_ends_in_recovery` |
| SlateDB 1307, 1611 | Concurrent misses repeat or abandon a fetch | simulation | `concurrent_misses_share_their_gets_and_outlive_the_first_caller` |
