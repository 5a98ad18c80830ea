# Safety review

The simulation runs in one thread, and its clock stands still within a poll. It cannot see a race between two lock
acquisitions, a weak memory ordering, or time that passes during a batch of commands. So the engine, cluster, server, tree,
caches, store, S3 client and repair were read against docs/design/protocol.md and P1-P8, with those three in mind. Then every caveat in
docs/ was checked for an unsafe default. This was a reading: no Miri, Loom or thread sanitizer ran, and S3 behaviour was
not tested on Amazon S3.

## Fixed

Each test of a wrong result failed before its fix. The tests of the last three rows came with the new behaviour.

| Bug | Promise | Fix | Test |
|---|---|---|---|
| A commit removed a batch's writes from the queue index in chunks, and its FLUSHALL last. In between, a transaction on another thread saw a key that was written after the FLUSHALL as absent (2,291 times in 5 commits), so an `INCR` could lose an acknowledged write | P1, P2 | `Queue::set_visible` retires the whole batch in one step, before its replies | `write_after_flushall_stays_visible_to_transactions_during_its_commit` |
| In the same window, `WATCH` counted the client's own acknowledged write as queued, and `EXEC` aborted | W9 | The same | `watch_after_an_acknowledged_write_does_not_count_that_write` |
| Cached reads of a batch shared one time, while `MGET` and uncached reads took a later one. `GET` returned a key that the previous command had found expired | P3 | A snapshot read advances the batch's time | `expired_key_does_not_reappear_later_in_its_pipeline` |
| A purge skipped a namespace with no cached segment, although a download in flight could insert the first one | Erasure | A namespace that the node has owned or warmed is always purged | `namespace_needs_a_purge_while_its_first_insert_may_be_in_flight` |
| After `repair` emptied a namespace, `ERASURE` said `complete` while its objects existed | Erasure | Only a manifest from `init` counts as erased | `erasure_is_pending_while_the_objects_of_an_emptied_namespace_remain` |
| `repair` of a lost manifest ignored a gap in the later logs, and showed older values | P5 | A gap makes every key `CORRUPT` | `gap_in_the_logs_after_the_surviving_manifest_makes_every_key_uncertain` |
| A flush dropped `is_request_only`, so keys gave `CORRUPT` after a FLUSHALL had settled them | Availability | `FlushInput` carries `DamageInfo` | `log_that_was_lost_before_flushall_affects_only_request_ids` |
| Fuzzing: unordered keys at one position, under a valid checksum, panicked compaction | P5 | The block is malformed | `block_whose_keys_at_one_position_do_not_increase_is_malformed` |
| Fuzzing: huge counts in a manifest overflowed the compaction planner | P5 | Decoding refuses counts above 2^48 | `counts_whose_sum_could_overflow_are_refused` |
| Once compaction had recorded a missing segment, restoring it from a backup changed nothing | Loss | `repair` serves it again | `segment_that_is_restored_after_compaction_recorded_its_loss_is_served_again` |
| Uploads do not reveal suspended versioning, so after a restart `ERASURE` said `complete` while old versions existed | Erasure | `serve` asks the bucket | `suspended_versioning_is_detected_without_an_upload` |
| Outside systemd, a crash wrote keys and values to a core dump | Erasure | `serve` sets the limit to zero | `node_disables_core_dumps` |

A second pass took the findings that the first had left open.

| Bug | Promise | Fix | Test |
|---|---|---|---|
| `SCAN` saw a whole batch while point reads saw only its indexed part | P2 | A memtable lists only the indexed prefix | `scans_and_lookups_see_the_same_part_of_a_batch` |
| A second `fence` returned while the first was still running, so a purge kept that epoch's cache files | Erasure | It waits for the first | `second_fence_returns_only_after_the_first_has_finished` |
| A node that started with its cache disk unmounted, or with another `cache_dir`, confirmed purges | Erasure | The registration records the path and mount point | `erasure_stays_pending_after_a_start_with_an_unmounted_cache_directory` |
| Files in a moved or lazily unmounted directory counted as deleted | Erasure | The lock file must be in place, or unlinked | `moved_directory_does_not_count_as_deleted` |
| The wait for late uploads was 15 minutes, but S3 accepts a signature from a fast clock for up to 30 | Erasure | It is an hour | `erasure_outlasts_an_upload_that_applies_at_the_end_of_its_signature_validity` |
| Without `s3:GetBucketVersioning`, suspended versioning went unnoticed | Erasure | A delete marker in a delete's reply reveals it | `delete_marker_reveals_suspended_versioning` |
| `repair` showed older values after the loss of a manifest and its newest log | P5 | It needs `--trust-logs`; see [repair.md](repair.md) | `loss_of_a_manifest_and_its_log_is_not_repaired_by_default` |

The first idea for the unmounted disk was to compare the directory's identity. That cannot tell an unmounted disk from a wiped one, so each
restart on an ephemeral disk would have stopped erasure. The mount point differs only in the first case.

The independent check of the release candidate found one more. Two of eight local runs failed because a starting node exited after six damaged
downloads of its registration. That looked too frequent for a flip probability of 0.3, but the schedule adds truncated downloads. With 70% of
downloads flipped, 7 of 25 starts exited; now that the error counts as an outage, none does. Test:
`registration_that_is_damaged_in_transit_counts_as_an_outage`.

## Restoring recorded damage

The first version was wrong. Compaction removed a dropped range once no older run remained, although a newer range still
kept `Damaged` records of the keys that it hid. Restoring the newer range's segment then revealed dropped keys. The tree's
random model found a trace of this at seed 262. A dropped range now stays while such a range overlaps it
(`restoring_a_segment_does_not_reveal_keys_that_an_operator_dropped`), and the model passes 4,000 seeds with restores.

Overlapping ranges are not restored, because a `Damaged` record does not say which range marked it. Log segments are not
restored, because `repair` also records logs that were never published, and joins their ranges under one object's name.

## Not fixed

| Finding | Why it stays |
|---|---|
| A PUT that applies over 30 minutes late can outlive `complete` until the next orphan scan | Only an object that stays forever under each name could refuse it, and a crashed owner's names are unknown. A longer wait would restart with every takeover |
| A replaced disk at the same mount point counts as erased | It looks like a wiped one. docs/guide/erasure.md says to destroy it |
| A deleted cache directory is not recreated until a restart | A missing directory often means an unmounted disk. Recreating it would fill the root disk, without the lock that T2 relies on |

## Read without a finding

The row cache's bucket publication and epoch reclamation; both io_uring drivers' buffer lifetimes; the order of the write,
visible and collector locks; the witnesses' clock and epoch ordering (R4); confirmation tickets (R1); swap outcomes (M3);
pins and upload scopes (G1); tombstones under damage (G2).

The second pass read these again: the row cache's orderings, slot reuse and array replacement; in both io_uring drivers cancellation, the end of a
multishot receive, short reads and sends, and completion overflow; in the S3 client 409, 412 and 404 on a conditional PUT, ETags that are no MD5,
errors for single keys of a delete, truncated listings, and error documents with status 200. The S3 points were compared with excerpts of the AWS
documentation and with published replies. The io_uring points were reasoned about, not compared with the kernel's source.
