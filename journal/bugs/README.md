# Bugs

Each file says who found a bug, how it showed, its cause, its fix with the cost, and its test. The [known issues](../../README.md#known-issues) rank those that are not fixed.

| State | ID | Bug |
|---|---|---|
| open | 0.3/audit-check-1 | [A script's error text can change the outcome in the audit log](script-error-changes-audit-outcome.md) |
| open | 0.3/clients4-3 | [A script from before the upgrade cannot be replayed with other prefixes](older-script-record-needs-same-prefixes.md) |
| open | 0.3/guard-check-3 | [Beside a lost manifest, `node forget` needs `--exited` even after a clean stop](forget-refuses-beside-lost-manifest.md) |
| open | 0.3/guard-check-5, 0.3/guard-check-6 | [The check for a test copy misjudges a renamed endpoint, and a pause of the peers](endpoint-name-discards-guard.md) |
| open | 0.3/import-check-4, 0.3/import-check-5 | [With several sources, an emptied row keeps the data that it should replace](emptied-row-keeps-superseded-data.md) |
| open | 0.3/import-check-6 | [Beside a corrupt log, a restore waits five minutes before it fails](restore-waits-beside-corrupt-log.md) |
| open | 0.3/memory-check-1 | [An idle node of 256 MiB refuses every `SET` of 16 MB](small-node-refuses-large-string.md) |
| open | 0.3/memory-check-2 | [A restore of large rows takes a node of 128 MiB to about 200 MiB](restore-exceeds-small-memory-limit.md) |
| open | 0.3/N23 | [Long pipelines took a node to 1.5 times `client_buffer_limit`](pipelines-exceed-client-buffers.md) |
| open | 0.3/N3 | [An undeclared client loses its `WATCH` in a reconnect that no running node has seen](unseen-reconnect-loses-watch.md) |
| open | 0.3/N5 | [A declared client's committed transaction can end with `NOWATCH`](resent-exec-gets-nowatch.md) |
| open | 0.3/N54 | [A long pipeline of reads fails if each load takes 600 ms](slow-loads-fail-long-pipeline.md) |
| open | 0.3/probe-check-1 | [While all log uploads hang, the only writing node ejects itself, and its cached reads fail](only-writing-node-ejects-itself.md) |
| open | 0.3/relay-check-4, 0.3/ejection-check-1 | [Three broken paths to one of eight nodes eject it repeatedly](several-broken-paths-eject-node-repeatedly.md) |
| open | 0.3/slow-backlog | [A slow backlog that is contended for long gets errors](slow-contended-backlog-exhausts-buffers.md) |
| open | 0.3/third-check-1 | [After one wait for the rate limit, a slow pipeline can get `UNAVAILABLE`](slow-limited-pipeline-is-refused.md) |
| open | 0.3/tools4-5 | [A `--replace` row that removes its key's other fields counts as dropped](replacing-row-counts-as-dropped.md) |
| open | 0.3/warm-up-1 | [A planned move can miss hot rows that were written at the very start of an epoch](planned-move-misses-early-rows.md) |
| open | K18 | [A node that lacks CPU time fails pipelined writes instead of slowing them](writes-fail-without-cpu-time.md) |
| open | K20 | [A rolling restart and growth fail a few writes](planned-moves-fail-writes.md) |
| open | K7b | [In an outage, cached reads end if an owner and its witnesses are all paused for 3 s](pause-in-outage-ends-cached-reads.md) |
| open | q-tools-3 | [A CSV file with a permutation of its header as a row could not be imported](import-refuses-permutation-of-header.md) |
| open | q-tools-6 | [Nodes of `6855737` that stop in an outage, and return upgraded, make erasure wait for an operator](upgrade-after-outage-delays-erasure.md) |
| open | simulation-1599 | [Lost segments in dozens of runs stop the writes of their namespace](many-damaged-runs-stop-writes.md) |
| open | test-core-8 | [An outage during the commit of a bulk import ends the reads of rows that only RAM cached](outage-during-ingest-commit.md) |
| open | tiers-5 | [On a cold node, one lost small segment makes most of its namespace `CORRUPT`](lost-segment-hides-older-keys.md) |
| open | x-clients-2 | [A rolling restart fails concurrent calls of a node-redis cluster client](node-redis-reload-fails-commands.md) |
| partly fixed | 0.3/backup-check-1, 0.3/export-check-3 | [A copy with the address of the source writes the original's journal](copy-at-equal-address-writes-journal.md) |
| partly fixed | 0.3/backup-check-3 | [A node that cannot reach the recorded endpoint of the source fails every delete](unreachable-source-endpoint-fails-deletes.md) |
| partly fixed | 0.3/backup-check-6 | [A late upload to the backup revives a flushed script](late-script-upload-survives-flush.md) |
| partly fixed | 0.3/backup-check-7 | [A backup that was forgotten while unreachable can be promoted without the later deletes](forgotten-backup-can-be-promoted.md) |
| partly fixed | 0.3/clients-3, 0.3/limits-check-4 | [`ONCE` in a transaction shifts the replies of redis-py, node-redis and GLIDE](once-shifts-transaction-replies.md) |
| partly fixed | 0.3/clients2-4 | [After ioredis's `disconnect()`, its backlog replaces later writes](half-closed-backlog-replaces-later-write.md) |
| partly fixed | 0.3/clients3-4 | [With full client buffers, backfills time out in sending, and apply twice](full-buffers-time-out-senders.md) |
| partly fixed | 0.3/clients3-6 | [One client's long read-only scripts delayed a planned move, and failed other clients' writes](long-scripts-delay-planned-move.md) |
| partly fixed | 0.3/cluster-1, 0.3/cluster-2, 0.3/guard-check-1, 0.3/guard-check-2 | [A node that started first served a restored bucket, although others remembered a later state](first-node-serves-restored-bucket.md) |
| partly fixed | 0.3/cluster-15, 0.3/N27, 0.3/failover-check-4 | [With `presume_exit`, a rebooted witness does not end a block promptly](rebooted-witness-does-not-end-block.md) |
| partly fixed | 0.3/connectors-2, 0.3/core-check-3 | [A pooled connection was refused for only one caller's lost watch](pooled-connection-passes-lost-watch.md) |
| partly fixed | 0.3/core3-2 | [Without witnesses and store, a pipeline with long read-only scripts fails late](unconfirmed-long-scripts-fail-late.md) |
| partly fixed | 0.3/failover-check-2, 0.3/relay-check-1 | [An old copy at another location is served, although nodes that joined after it remember later deletes](old-copy-at-another-location-is-served.md) |
| partly fixed | 0.3/gate-check-1 | [Concurrent pipelines of the same keys expire on a busy node](concurrent-backlogs-expire.md) |
| partly fixed | 0.3/history-4, 0.3/clients-13 | [After a pause of the load balancer, an abandoned write replaces a later one](paused-balancer-replaces-later-write.md) |
| partly fixed | 0.3/leads-14 | [The deletes of an epoch's last journal object return if the backup loses it](last-journal-object-is-lost-unnoticed.md) |
| partly fixed | 0.3/N18 | [While an erase prefix is added, a `DEL` erases without `allow_erase`](delete-erases-while-prefix-is-added.md) |
| partly fixed | 0.3/N28 | [In a cold start, reads on the endpoint took over 2 s](cold-reads-exceed-two-seconds.md) |
| partly fixed | 0.3/N39, 0.3/N44 | [`restore` exits 1 for keys that it cannot prove restored, and other limits of the tools](restore-reports-conservatively.md) |
| partly fixed | 0.3/N42 | [One broken path between two nodes failed its commands for as long as it lasted](broken-peer-path-fails-commands.md) |
| partly fixed | 0.3/other-proxy-backlog | [Behind a proxy with large buffers, an abandoned backlog can undo later writes](backlog-behind-other-proxy.md) |
| partly fixed | 0.3/replicas-2 | [Some namespaces of a lost zone have no usable replica](lost-zone-has-no-usable-replicas.md) |
| partly fixed | 0.3/replicas-5 | [Replicas took more than 8% of `memory_limit`](replicas-exceed-memory-share.md) |
| partly fixed | 0.3/restore-2 | [An import that resumed after a drop or a restore reported all rows, and skipped most](import-resumes-after-drop-or-restore.md) |
| partly fixed | 0.3/review-1, 0.3/clock-check-1, 0.3/clock-check-2 | [After a clock fault, a write that got `INDETERMINATE` could apply after a later one](clock-fault-reorders-indeterminate-write.md) |
| partly fixed | 0.3/second-failure | [A failover can take over 2 s on a busy machine](second-failure-fails-over-late.md) |
| partly fixed | 0.3/storage-1, 0.3/forward-check-4 | [A small SSD cache briefly exceeds `disk_cache`](ssd-cache-exceeds-its-size.md) |
| partly fixed | 0.3/tools-5 | [A joined CSV file stored values in the wrong fields](import-misses-renamed-header.md) |
| partly fixed | 0.3/tools2-3, 0.3/journal-check-1, 0.3/journal-check-3, 0.3/journal-check-4, 0.3/journal-check-5 | [A promotion can keep one row of a transaction, and lose the others](promotion-splits-transaction.md) |
| partly fixed | 0.3/tools3-1, 0.3/tools3-3 | [After a rollback, a promotion mixed the rows of two histories](promotion-applies-other-history.md) |
| partly fixed | 0.3/tools3-5 | [`repair` ran beside a cut-off owner, which then returned a deleted key](repair-runs-beside-omitted-owner.md) |
| partly fixed | 0.3/values-6, 0.3/values-7, 0.3/outside-4 | [A script failed with 40 undeclared keys, or with one random one](script-fails-with-few-undeclared-keys.md) |
| partly fixed | 0.3/values-9 | [The Lua heaps of many threads took a node beyond `memory_limit`](lua-heaps-exceed-memory-limit.md) |
| partly fixed | cluster-7, 0.3/N36 | [Nodes that were cut off took namespaces from healthy ones](cut-off-nodes-take-namespaces.md) |
| partly fixed | K11 | [Real damage keeps the damage from wrong 404s from being withdrawn](real-damage-blocks-withdrawal.md) |
| partly fixed | K14 | [Writes kept failing on an HTTP store that accepts connections slowly](slow-accepts-stop-writes.md) |
| partly fixed | K15 | [A cold start under request caps has late reads and stalled takeovers](cold-start-under-request-caps.md) |
| partly fixed | K16, 0.3/N24 | [`APPEND` and `SETRANGE` of cold large rows passed `memory_limit` and the queue limit](cold-large-rows-exceed-memory-limit.md) |
| partly fixed | K2, f-server-1, f-server-2, f-server-3, f-server-4 | [An abandoned write can restore a deleted key or replace a later write if its close is hidden](abandoned-write-with-hidden-close.md) |
| partly fixed | K21 | [A cluster of 1,000 nodes never became stable](thousand-nodes-are-unstable.md) |
| partly fixed | K26 | [Password guesses were not limited across connections, and the default ledger key is in the bucket](unlimited-guesses-of-passwords-and-deleted-keys.md) |
| partly fixed | N17 | [A user with the role `read` blocked an event loop for up to 0.5 s with each script](read-only-script-blocks-event-loop.md) |
| partly fixed | N8, 0.3/export-check-4, 0.3/tools3-4 | [The import of the cluster's own export restored trimmed and expired data](import-restores-trimmed-and-expired-data.md) |
| partly fixed | operator-8, tiers-2, 0.3/N35, 0.3/second-check-2 | [A restore test with a node's usual cache directory later blocked the live cluster](rollback-guard-shared-with-copy.md) |
| partly fixed | t-clients-5, g-server-2, g-server-3 | [The health check of redis-py lost its `WATCH`](health-check-loses-watch.md) |
| partly fixed | test-cluster-4 | [A restart with wiped disks on the same machines needed an operator](proof-of-exit-is-lost.md) |
| partly fixed | test-scan-4 | [redis-py 7 lost its `WATCH` in a graceful stop if the application repeated a refused read](repeated-read-loses-watch.md) |
| no fix exists | 0.3/clients2-3 | [A timed-out pipeline of `redis.asyncio` keeps running, and restores deleted keys](asyncio-pipeline-outlasts-timeout.md) |
| no fix exists | 0.3/clients4-4 | [A redis-py cluster pipeline stalls after its node restarts](cluster-pipeline-repeats-serially.md) |
| no fix exists | 0.3/N37, 0.3/N58 | [On the shard port, a restart of the entry node fails calls of some libraries](entry-restart-fails-calls.md) |
| no fix exists | 0.3/N40 | [In a long pipeline, a cold read can fail late, or fail because another one did](long-pipeline-misses-read-deadline.md) |
| no fix exists | 0.3/N41 | [An outage ends cached reads after two hours, fails reads of renewed keys, and keeps nodes from starting](outage-limits-cached-reads.md) |
| no fix exists | 0.3/N43 | [Two guards refuse healthy clients](healthy-client-counts-as-abandoned.md) |
| no fix exists | 0.3/N9 | [`migrate` counts a collection that a trim empties as a deleted key](migration-counts-emptied-collection-as-deleted.md) |
| no fix exists | 0.3/rate-limit-refusal | [A rate limit refuses commands that would wait over 4.5 s](rate-limit-refuses-many-connections.md) |
| no fix exists | commit-7 | [On MinIO, a death during a manifest upload delays failover by 30 s](minio-locks-manifest-during-upload.md) |
| no fix exists | ioredis-order-1 | [After a crash, the cluster client of ioredis reorders concurrent calls](ioredis-reorders-calls.md) |
| no fix exists | K10 | [A stock client resends a write whose reply was lost, and it applies twice](clients-resend-writes.md) |
| no fix exists | K10 | [The cluster client of node-redis sends a `DEL` after a later concurrent `GET`](node-redis-reorders-calls.md) |
| no fix exists | t-clients-9 | [The asyncio cluster client of redis-py 7 repeats answered writes](asyncio-cluster-repeats-writes.md) |
| fixed |  | [`configure` does not wait for the first node of a stopped cluster](configure-races-first-start.md) |
| fixed |  | [Damage to both records of an `ERASE` refuses writes, and its repair ends the block](damaged-erase-index-refuses-writes.md) |
| fixed |  | [With `extra_cache_dirs`, the cache can take every file descriptor](extra-cache-directories-use-all-descriptors.md) |
| fixed |  | [Forwarded commands take a node over `client_buffer_limit`](forwarded-commands-exceed-client-buffers.md) |
| fixed | 0.3/assumptions-2 | [Lua's string hash collided for long strings that differ in few bytes](lua-string-hash-collides.md) |
| fixed | 0.3/assumptions-3, 0.3/assumptions-4 | [`backup --forget` took an error or delete markers for destruction](forget-takes-error-for-destruction.md) |
| fixed | 0.3/assumptions-5 | [A lifecycle rule that was added to the backup's bucket was never noticed](backup-lifecycle-rule-is-unnoticed.md) |
| fixed | 0.3/assumptions-6 | [`--to-region` and `--output-region` silently turned off `kms_key_id`](second-bucket-drops-kms-key.md) |
| fixed | 0.3/assumptions-7 | [`init` could accept Intelligent-Tiering's archive tiers](archive-tiers-have-another-root-element.md) |
| fixed | 0.3/backlog-check-2, 0.3/backlog-check-5 | [A rate-limited backfill fills the client buffers, and runs far below its rate](read-ahead-slows-limited-backfill.md) |
| fixed | 0.3/backup-1, 0.3/backup-2, 0.3/backup-3, 0.3/leads-9 | [A copy of the bucket wrote to the original's backup](copy-of-bucket-uses-original-backup.md) |
| fixed | 0.3/backup-10 | [A cutover accepted a corrupt backup, and retired the intact source](cutover-accepts-corrupt-backup.md) |
| fixed | 0.3/backup-14, 0.3/backup-15, 0.3/backup-16 | [A paused repair, promotion or pass uploaded erased rows after `complete`](paused-tools-upload-erased-rows.md) |
| fixed | 0.3/backup-17, 0.3/leads-10 | [A cutover omitted an unreadable script, or revived flushed ones](cutover-omits-or-revives-scripts.md) |
| fixed | 0.3/backup-18, 0.3/backup-19 | [`verify` of a backup missed a corrupt fence, and reported a false rollback](verify-of-backup-misses-fence.md) |
| fixed | 0.3/backup-20 | [The plan of `repair --from-backup` read only the names of objects](repair-plan-trusts-backup-names.md) |
| fixed | 0.3/backup-21 | [`SET`s were refused when the backup's store began to hang](hung-backup-fails-other-writes.md) |
| fixed | 0.3/backup-4 | [`backup --forget` on an unpromoted backup deleted its journal](forget-deletes-journal-of-unpromoted-backup.md) |
| fixed | 0.3/backup-5 | [`promote` skipped a journal object after wrong 404s](promotion-skips-journal-after-404s.md) |
| fixed | 0.3/backup-6 | [A pass deleted journal objects whose batches it had not copied](pass-deletes-uncopied-journal.md) |
| fixed | 0.3/backup-7 | [A cutover lost the last commit behind a torn head](cutover-omits-following-logs.md) |
| fixed | 0.3/backup-8, 0.3/leads-3, 0.3/leads-16 | [Tools took a 404 of a registration for a stopped node](missing-registration-counts-as-stopped.md) |
| fixed | 0.3/backup-9, 0.3/backup-12, 0.3/backup-13 | [A late PUT stored erased bytes in the backup after `complete`](late-upload-to-backup-outlasts-receipt.md) |
| fixed | 0.3/backup-check-2, 0.3/journal-check-2 | [A backup that moved to another server left a copy that no erasure reached](moved-backup-leaves-untracked-copy.md) |
| fixed | 0.3/backup-check-5 | [A pass fails on a crashed cluster whose record has changed](crashed-cluster-is-not-copied-after-configure.md) |
| fixed | 0.3/cache-check-5, 0.3/cache-check-6 | [A read waited for the cold script before it, so pipelines of such pairs were late or failed](reads-wait-for-cold-scripts.md) |
| fixed | 0.3/clients-10 | [With TLS, fetches with a timeout of 25 ms took 1.6 s](tls-context-delays-fetch.md) |
| fixed | 0.3/clients-11 | [The Python package stopped hedging after a balancer had sent 12 connections to one node](hedging-stops-after-leastconn.md) |
| fixed | 0.3/clients-14 | [Behind the shipped haproxy, busy clients hung after their node's machine was lost](haproxy-keeps-connections-of-lost-node.md) |
| fixed | 0.3/clients-15 | [`execute_batch` reported "already ran" although one write never did](batch-reports-used-id.md) |
| fixed | 0.3/clients-16, 0.3/limits-check-5 | [A failed `WATCH` gives a later, unrelated transaction `CROSSSLOT`](failed-watch-fails-later-transaction.md) |
| fixed | 0.3/clients-17 | [The Python package took a repeat's `NOSCRIPT` as final, so a script ran twice](noscript-on-repeat-is-final.md) |
| fixed | 0.3/clients-2, 0.3/assumptions-1 | [The shipped haproxy settings cut a healthy backfill, which then applied twice](haproxy-cuts-healthy-backfill.md) |
| fixed | 0.3/clients-5 | [After a change of its user's prefixes, the replay of a script failed for good](script-replay-fails-after-prefix-change.md) |
| fixed | 0.3/clients-6, 0.3/connectors-5 | [The repeat of a transaction hid its failed script behind `APPLIED`](repeat-hides-failed-script.md) |
| fixed | 0.3/clients-7 | [A Python writer let a `DEL` pass an earlier script, and skipped a refused script](writer-trusts-script-keys.md) |
| fixed | 0.3/clients-8 | [The Python package kept writing to an isolated node](writes-stay-on-isolated-node.md) |
| fixed | 0.3/clients-9, 0.3/stress-14, 0.3/stress-15 | [A rate limit makes writes apply several times, refuses others, and delays replies by 16 s](rate-limit-delays-replies.md) |
| fixed | 0.3/clients2-1 | [The application's own repeat took `NOSCRIPT` as final, so a script ran twice](own-request-id-counts-as-first-attempt.md) |
| fixed | 0.3/clients2-2 | [A user without the read right read strings through `SETRANGE` and `PFADD`](write-only-user-reads-through-hyperloglog.md) |
| fixed | 0.3/clients2-5 | [redis-py reports a lost reply as `WatchError`, so the manual's recipe applied a transaction twice](watch-error-hides-lost-reply.md) |
| fixed | 0.3/clients3-1 | [Above its rate limit, a user that sends `INCR` and `EXPIRE` gets no service](refused-writes-force-their-expiries.md) |
| fixed | 0.3/clients3-2 | [A partitioned node closes a connection inside `MULTI`](partition-closes-open-transaction.md) |
| fixed | 0.3/clients3-3 | [Backfills of different keys hold each other, and fail](disjoint-backfills-hold-each-other.md) |
| fixed | 0.3/clients3-7 | [The example of a watched transaction took the refusal of a repeat as final](watch-example-takes-refused-repeat-as-final.md) |
| fixed | 0.3/clients3-8 | [A rate limit failed Python writers instead of slowing them](rate-limit-fails-python-writers.md) |
| fixed | 0.3/clients3-9 | [A resumed TLS session accepted an expired client certificate](resumed-tls-session-outlasts-certificate.md) |
| fixed | 0.3/clients4-1 | [A watched redis-py transaction with `ONCE` committed, but raised an error if its `EXEC` had waited](blocked-exec-loses-once-element.md) |
| fixed | 0.3/clients4-2 | [The Python package took the text of `EVAL_RO` for a key](read-only-script-text-counts-as-key.md) |
| fixed | 0.3/clients4-9 | [A stored value could change the outcome in the audit log](stored-value-changes-audit-outcome.md) |
| fixed | 0.3/cluster-10 | [In a clock dispute, `TTL` stood still in scripts, transactions and pipelines](ttl-stands-still-in-dispute.md) |
| fixed | 0.3/cluster-11, 0.3/cluster-12 | [Dead entry-only nodes prevented or delayed a failover](dead-entry-nodes-prevent-failover.md) |
| fixed | 0.3/cluster-13, 0.3/cluster-14 | [No failover happened if most storage nodes lost the store](majority-without-store-never-fails-over.md) |
| fixed | 0.3/cluster-16 | [Nodes with equal direct addresses were ready, but could not forward](equal-direct-addresses-stop-forwarding.md) |
| fixed | 0.3/cluster-17, 0.3/cluster-18 | [A tool for a copy of the bucket deleted the keys of the original](tool-on-copy-changes-original.md) |
| fixed | 0.3/cluster-19 | [Beside a slow store, a starting node accepted a fast clock](slow-store-admits-fast-clock.md) |
| fixed | 0.3/cluster-3 | [`TIME` in a transaction returned the unvalidated wall clock](time-in-transaction-is-unvalidated.md) |
| fixed | 0.3/cluster-4 | [After a machine's freeze, expired data was returned and made permanent](freeze-revives-expired-data.md) |
| fixed | 0.3/cluster-5 | [A briefly wrong date of the store turned the check for a freeze off](wrong-store-date-hides-freeze.md) |
| fixed | 0.3/cluster-6 | [A forgotten process registered again, and returned deleted keys](forgotten-process-restores-registration.md) |
| fixed | 0.3/cluster-7 | [`node forget` with a slow clock completed a receipt early](slow-clock-of-forget-completes-receipt.md) |
| fixed | 0.3/cluster-8 | [A forgotten node that had once started with a fast clock kept receipts pending](fast-clock-of-forgotten-node-delays-receipts.md) |
| fixed | 0.3/cluster-9 | [A fast clock at one start made a node discard its rollback guard](fast-clock-discards-rollback-guard.md) |
| fixed | 0.3/cluster-check-1 | [Live entry-only nodes delayed the last storage node's takeover](entry-nodes-delay-last-storage-node.md) |
| fixed | 0.3/connectors-1 | [A discarded ioredis transaction applied its script alone](unknown-script-leaves-transaction.md) |
| fixed | 0.3/connectors-10 | [With ioredis's `keyPrefix`, the `ONCE` example deleted and erased another key](once-example-ignores-key-prefix.md) |
| fixed | 0.3/connectors-11 | [The `ONCE` examples never resolved the repeat of a pop](once-examples-never-resolve-pop.md) |
| fixed | 0.3/connectors-12 | [After a fork, `fetch` returned the value of another key](forked-client-mixes-replies.md) |
| fixed | 0.3/connectors-13 | [A graceful stop closes a connection inside a transaction](drain-interrupts-transaction.md) |
| fixed | 0.3/connectors-14 | [Clients can take every file descriptor of a node](clients-take-all-descriptors.md) |
| fixed | 0.3/connectors-3 | [A transaction commits without its `WATCH`, although a running node saw the connection close](seen-lost-watch-commits.md) |
| fixed | 0.3/connectors-4 | [`execute_batch` applied every write again if its repeat had another order](reordered-batch-applies-twice.md) |
| fixed | 0.3/connectors-6 | [Passes and `promote` reported every write after the backup had lost its tables](backup-misses-its-lost-tables.md) |
| fixed | 0.3/connectors-7 | [With TLS, closing a writer raised after a successful `flush`](tls-shutdown-fails-flushed-writer.md) |
| fixed | 0.3/connectors-8 | [A client of database 1 read and replaced the keys of database 0](refused-select-reaches-database-0.md) |
| fixed | 0.3/core-1 | [After an overwritten head, a former owner kept returning a deleted key](lost-witness-change-leaves-owner-unrevoked.md) |
| fixed | 0.3/core-2 | [After an overwritten activation, the new owner kept returning a deleted key](overwritten-activation-leaves-owner-unrevoked.md) |
| fixed | 0.3/core-check-5 | [A node that started behind a broken link could not route to that peer](restart-behind-broken-link-finds-no-owner.md) |
| fixed | 0.3/core2-1, 0.3/N49 | [Running owners committed on an old copy of the bucket, and then refused the current one](owner-commits-on-old-stream-copy.md) |
| fixed | 0.3/core2-2 | [`node forget` skipped its wait if the manifests were unreadable](forget-skips-unreadable-heads.md) |
| fixed | 0.3/core2-3 | [`node forget` overlooked a term's replica, which then returned a deleted key](forget-overlooks-replica.md) |
| fixed | 0.3/core2-4 | [On a slow peer link, the reply to a forwarded write had no time limit](slow-link-delays-forwarded-write.md) |
| fixed | 0.3/core2-5 | [A paused `node forget` forgot a later process, which then returned a deleted key](paused-forget-replaces-later-registration.md) |
| fixed | 0.3/core2-6 | [A jump of the monotonic clock, or a wrong 404, completed a receipt before a late upload](monotonic-jump-completes-receipt.md) |
| fixed | 0.3/debt-limit | [A write beyond the rate limit's debt can undo a later write](write-beyond-debt-limit-undoes-later-write.md) |
| fixed | 0.3/failover-check-3, 0.3/relay-check-2 | [The graceful stop of a relay made the writes of two other nodes indeterminate](stop-of-relay-fails-writes.md) |
| fixed | 0.3/final-check-1 | [On a busy node, a write that waited for the rate limit replaces a later write](rate-limited-write-replaces-later-write.md) |
| fixed | 0.3/final-check-2 | [A rate-limited pipeline fails beside deletes of other keys](unrelated-deletes-fail-rate-limited-pipeline.md) |
| fixed | 0.3/final-check-3 | [A script in a transaction was charged the CPU time of the plain commands before it](script-is-charged-for-plain-commands.md) |
| fixed | 0.3/final-check-4 | [A contended stream that mixes reads and writes fails entirely](contended-stream-with-reads-fails.md) |
| fixed | 0.3/final-check-5 | [The graceful stop of another node fails a rate-limited pipeline](graceful-stop-fails-rate-limited-pipeline.md) |
| fixed | 0.3/final-check-6 | [A node that was cut off with an entry-only node advised `node forget` for healthy owners](isolated-node-advises-forget-of-healthy-owners.md) |
| fixed | 0.3/flaky-test | [A busy connection took several turns before its thread polled the sockets](woken-connection-skips-socket-poll.md) |
| fixed | 0.3/guard-404 | [A torn registration, or a wrong 404, made a starting node discard its rollback guard](lost-registration-discards-guard.md) |
| fixed | 0.3/guard-check-4 | [After a restore in place, a paused peer made restarted nodes discard their rollback guards](older-peer-discards-guard.md) |
| fixed | 0.3/handover-timeout | [A move whose request had timed out held writes for 1.3 s longer](queued-handover-holds-writes.md) |
| fixed | 0.3/heads-1 | [A damaged head and one torn upload lost a namespace whose owner kept running](damaged-head-and-torn-swap.md) |
| fixed | 0.3/heads-2 | [The rollback guard accepted a copy from before a drop or a restore](guard-accepts-copy-from-before-drop.md) |
| fixed | 0.3/heads-3 | [While it refused an old copy, the cluster deleted the logs of acknowledged writes](refused-copy-deletes-stream-logs.md) |
| fixed | 0.3/heads-4 | [A flipped bit in the head and one lost acknowledgement stopped writes for good](damaged-head-and-lost-acknowledgement.md) |
| fixed | 0.3/heads-5 | [After lost heads, a deleted snapshot returned, and its restore undid trims](deleted-snapshot-returns.md) |
| fixed | 0.3/history-1, 0.3/history-2 | [An abandoned long pipeline restores deleted keys](abandoned-backlog.md) |
| fixed | 0.3/history-10, 0.3/history-14, 0.3/failover-check-1 | [A node without TCP to its peers failed over late, and a second one much later](slow-failover-without-peer-tcp.md) |
| fixed | 0.3/history-11 | [A healthy node closes busy connections after another node's restart](rebalancing-closes-busy-connections.md) |
| fixed | 0.3/history-3, 0.3/history-12, 0.3/stress-3 | [Abandoned writes are not ordered against the undeclared keys of a script](abandoned-write-and-undeclared-key.md) |
| fixed | 0.3/history-5, 0.3/stress-4 | [An abandoned write undoes a move, an empty store or a past expiry](removals-without-hold.md) |
| fixed | 0.3/history-7, 0.3/history-8, 0.3/history-9 | [In an outage, read-only scripts failed on cached keys, and delayed other reads](scripts-delay-reads-in-outage.md) |
| fixed | 0.3/last-check-1 | [A committed transaction counted as a lost watch, and failed other clients' transactions](committed-exec-counts-as-lost-watch.md) |
| fixed | 0.3/last-check-2 | [Reads of large values run far ahead of `max_commands_per_second`](large-replies-escape-rate-limit.md) |
| fixed | 0.3/last-check-4 | [A backfill of small transactions gets `OOM` instead of being slowed](backfill-of-transactions-gets-oom.md) |
| fixed | 0.3/leads-1, 0.3/leads-8, 0.3/backup-11 | [The backup of a moved cluster named the former bucket](moved-cluster-keeps-former-backup-source.md) |
| fixed | 0.3/leads-11 | [`RENAME k k` and `SMOVE k k member` did not count as writes during an import](move-to-same-key-is-no-write.md) |
| fixed | 0.3/leads-12 | [A promotion lost a migration's ledger floor](promotion-loses-migration-floor.md) |
| fixed | 0.3/leads-13 | [Two overlapping exports both exited 0, and their result could not be imported](overlapping-exports-replace-files.md) |
| fixed | 0.3/leads-14 | [The deletes of a lost journal object returned without an error](lost-journal-object-is-undetected.md) |
| fixed | 0.3/leads-15 | [After `backup --to-endpoint`, deletes still went to the former server](deletes-go-to-former-backup-server.md) |
| fixed | 0.3/leads-17, 0.3/import-check-5 | [The import of an export removed the only copy of a moved member](import-removes-moved-member.md) |
| fixed | 0.3/leads-4 | [`import --undo-flushall` undid a drop that followed its start](import-undoes-later-drop.md) |
| fixed | 0.3/leads-5 | [A restore deleted a rewritten key whose TTL in the snapshot had elapsed](restore-removes-rewritten-key.md) |
| fixed | 0.3/leads-6 | [A restore brought back a list element that was changed by `LSET` and then removed](restore-returns-element-removed-by-index.md) |
| fixed | 0.3/leads-7 | [An import removed members and fields that both its source and the cluster had](import-removes-rewritten-members.md) |
| fixed | 0.3/limits-check-6 | [`ZSCAN` did not end while its sorted set kept being replaced](zscan-restarts-without-end.md) |
| fixed | 0.3/lost-heads-model-1 | [A former owner could acknowledge a write after a claim and its activation were both lost](void-swaps-confirm-former-owner.md) |
| fixed | 0.3/memory-threads | [On a busy machine with many cores, a node exceeded a small `memory_limit`](threads-exceed-small-memory-limit.md) |
| fixed | 0.3/migrate-interrupt | [`migrate` fails if it is suspended while it waits for its source](paused-migration-fails.md) |
| fixed | 0.3/N25 | [While the backup was down, its journal was outside the memory budget](journal-outside-memory-budget.md) |
| fixed | 0.3/N30 | [In an outage, a write to an owner that failed closed its connection](lost-write-in-outage-closes-connection.md) |
| fixed | 0.3/N55, 0.3/N64 | [In an outage, the endpoint refused most of a large pipeline although the write queue had room](endpoint-writes-expire-in-outage.md) |
| fixed | 0.3/operator-1 | [`tierkv erase` exited 0 and left keys readable](erase-skips-key-with-unreadable-entry.md) |
| fixed | 0.3/operator-10 | [Before `upgrade`, one node's `erase_block` lowered the cluster's](node-lowers-erase-block-before-upgrade.md) |
| fixed | 0.3/operator-11 | [`tierkv configure` of 0.2.0 removes a stored `erase_block`](old-configure-removes-erase-block.md) |
| fixed | 0.3/operator-12 | [`verify` succeeded beside a corrupt script](verify-omits-scripts.md) |
| fixed | 0.3/operator-13 | [A documented number of keys exceeded an undocumented limit of `tierkv erase`](erase-refuses-large-key-list.md) |
| fixed | 0.3/operator-2 | [A receipt was `complete` after a repair had dropped a later delete](receipt-completes-after-dropped-delete.md) |
| fixed | 0.3/operator-3, 0.3/leads-2, 0.3/tools-2 | [Erasures after `ledger-key` lost their blocks](erasures-after-ledger-key-lose-blocks.md) |
| fixed | 0.3/operator-4 | [`upgrade` beside damage stopped blind writes](upgrade-beside-damage-stops-writes.md) |
| fixed | 0.3/operator-5 | [`repair` dropped a write whose log was intact, and `verify` named the wrong object](repair-drops-restored-source-log.md) |
| fixed | 0.3/operator-6 | [A node of 0.2.0 that started during `tierkv upgrade` joined, and blocked failovers](old-node-joins-during-upgrade.md) |
| fixed | 0.3/operator-7 | [A key that is erased in format 1 takes writes after `tierkv upgrade`](erasure-in-format-1-gets-no-block.md) |
| fixed | 0.3/operator-8 | [`node forget --former-caches` succeeded before the replacement had registered](former-caches-forgotten-too-early.md) |
| fixed | 0.3/operator-9 | [`repair --accept-rollback` named no time](accepted-rollback-names-no-time.md) |
| fixed | 0.3/outside-2, 0.3/core-check-1 | [The retry of a deleting script was acknowledged although the backup lacked the delete](retried-script-delete-skips-journal.md) |
| fixed | 0.3/outside-3 | [`ZSCAN` omitted members if the key was replaced during the scan](zscan-omits-members-after-rename.md) |
| fixed | 0.3/outside-5 | [A transaction or script that succeeded was refused when it was repeated](unchanged-writes-exceed-work-limit.md) |
| fixed | 0.3/outside-6 | [An import stored a key with invisible padding, where `ERASE` missed it](import-stores-padded-key.md) |
| fixed | 0.3/outside-7 | [A restore put back a popped element after the push of an equal one](restore-returns-popped-element.md) |
| fixed | 0.3/outside-8 | [`migrate` failed without a cause if its URL had `protocol=3`](migration-fails-with-resp3-url.md) |
| fixed | 0.3/replicas-1 | [Hedged reads took a replica to five times its `memory_limit`](hedged-replies-exceed-memory.md) |
| fixed | 0.3/replicas-3 | [One pause during an outage discarded replicas until the outage ended](pause-in-outage-discards-replicas.md) |
| fixed | 0.3/request-path-3 | [Forwarded writes take their owner over `client_buffer_limit`](forwarded-writes-exceed-client-buffers.md) |
| fixed | 0.3/restore-1 | [After a rename and a drop, a restore deleted the only copy](restore-removes-moved-data-after-drop.md) |
| fixed | 0.3/restore-10 | [Dropped keys returned, from a write that had ended before the drop](waiting-write-applies-after-drop.md) |
| fixed | 0.3/restore-11 | [A drop that was ended with Ctrl-C later deleted acknowledged writes](abandoned-drop-deletes-later-writes.md) |
| fixed | 0.3/restore-12 | [An `INDETERMINATE` write applied after a later bulk import or restore](waiting-write-hides-imported-rows.md) |
| fixed | 0.3/restore-3 | [A restore undid the trims and renames that `migrate` had copied](restore-undoes-migrated-trims.md) |
| fixed | 0.3/restore-4 | [A restore revived, without a TTL, a value that had expired](restore-revives-expired-value.md) |
| fixed | 0.3/restore-5 | [A restore undid the trims and pops of a list with repeated values](restore-undoes-list-trims.md) |
| fixed | 0.3/restore-6 | [A restore deleted a list instead of undoing its overwrites](restore-deletes-list-with-equal-elements.md) |
| fixed | 0.3/restore-7 | [`snapshot create` exited 0 with a snapshot that a concurrent one had deleted](snapshot-create-deletes-concurrent-snapshot.md) |
| fixed | 0.3/restore-8 | [`SMOVE` of an absent member left no ledger entry](smove-of-absent-member-has-no-entry.md) |
| fixed | 0.3/restore-9 | [One late PUT made a finished export unimportable](late-marker-spoils-export.md) |
| fixed | 0.3/restore-check-1 | [An import stalled if the current rows of one slot exceeded the write queue](import-stalls-on-large-current-rows.md) |
| fixed | 0.3/restore-check-3 | [A bulk import removed a rewritten field whose exported version had expired](bulk-import-removes-rewritten-field.md) |
| fixed | 0.3/restore-check-4 | [A late DELETE removed a file of a successful export](late-delete-removes-export-file.md) |
| fixed | 0.3/restore-check-6 | [After a repair has dropped an `ERASE`, the role `write` passes its block with `IMPORT`](writer-imports-past-lost-erasure.md) |
| fixed | 0.3/restore-rerun | [The rerun of a killed restore said that a bulk import is open](rerun-of-restore-finds-ingest-busy.md) |
| fixed | 0.3/serving-check-1, 0.3/serving-check-2, 0.3/serving-check-3 | [A contended backlog is very slow, and its writes to deleted keys can fail](contended-backlog-is-slow-or-refused.md) |
| fixed | 0.3/serving-check-5 | [Behind a proxy, an abandoned backlog that has been contended replaces later writes](contended-backlog-replaces-later-write.md) |
| fixed | 0.3/serving-check-6 | [Wrong 404s before a long outage made all nodes exit](wrong-404-before-outage-stops-nodes.md) |
| fixed | 0.3/stress-10 | [A request beyond the client buffers closes its connection inside a pipeline](large-request-closes-pipeline.md) |
| fixed | 0.3/stress-11, 0.3/connectors-9 | [A user without the read right read members through range removals](range-removal-reveals-members.md) |
| fixed | 0.3/stress-12 | [The role `write` made an admin's snapshot unrestorable](writer-voids-snapshot.md) |
| fixed | 0.3/stress-13 | [A demoted admin's queued `RESTOREERASED` ran](demoted-admin-executes-queued-restore.md) |
| fixed | 0.3/stress-2 | [The role `write` restored an erased key by claiming a later batch](claimed-batch-restores-erased-key.md) |
| fixed | 0.3/stress-6, 0.3/stress-7, 0.3/stress-8 | [Replies of scripts without keys, of read-only transactions and of `LPOS` had no memory limit](replies-bypass-client-buffers.md) |
| fixed | 0.3/stress-9 | [Small open transactions have no total limit](open-transactions-exceed-memory-limit.md) |
| fixed | 0.3/tools-1 | [A pass overwrote the backup with an old copy that lacked a bulk import](pass-accepts-source-without-ingest.md) |
| fixed | 0.3/tools-3 | [`tierkv erase` accepted key lists that a spreadsheet had changed](erase-accepts-converted-keys.md) |
| fixed | 0.3/tools-4 | [An interrupted repair of two lost manifests could not be repeated](interrupted-recreation-cannot-be-repeated.md) |
| fixed | 0.3/tools-6 | [A promoted cluster's nodes exceeded `memory_limit` in proportion to the journal](promoted-nodes-load-whole-journal.md) |
| fixed | 0.3/tools-7 | [Erasures that a repair dropped before `upgrade` got no block](repair-before-upgrade-loses-blocks.md) |
| fixed | 0.3/tools-check-1 | [Acknowledged deletes return after a repeated move of the backup](repeated-backup-move-loses-deletes.md) |
| fixed | 0.3/tools-check-2 | [A large promotion fails after sealing if the tool's clock is wrong](large-promotion-fails-with-wrong-clock.md) |
| fixed | 0.3/tools2-1, 0.3/tools2-7 | [After a rollback or a recreation, a promotion undid later erasures and drops](promotion-misorders-reused-batches.md) |
| fixed | 0.3/tools2-10 | [`repair --accept-rollback` named a time that was too late if the streams were copied first](rollback-time-ignores-older-stream.md) |
| fixed | 0.3/tools2-2 | [After a promotion, a restore undid trims and TTLs, and deleted moved values](restore-after-promotion-undoes-lost-entries.md) |
| fixed | 0.3/tools2-4 | [A repeated `repair --accept-rollback` named the time of the first repair](repeated-rollback-repair-names-late-time.md) |
| fixed | 0.3/tools2-5, 0.3/import-check-4 | [A restore that is killed after its snapshot's expiry stays half applied](killed-restore-outlives-snapshot.md) |
| fixed | 0.3/tools2-6 | [`promote --accept-damage` failed if a log was lost and the journal had a drop](promotion-fails-on-lost-log-with-drop.md) |
| fixed | 0.3/tools2-8 | [A repeated `tierkv erase` did not block a key again after `TIERKV UNBLOCK`](erase-skips-unblocked-key.md) |
| fixed | 0.3/tools2-9 | [`ledger-key` voided the ledger without its flags if namespace 0 had been recreated](ledger-key-reads-one-namespace.md) |
| fixed | 0.3/tools2-lead-3 | [The repair of an unpromoted backup hid one batch of its journal](repair-of-backup-hides-journal.md) |
| fixed | 0.3/tools3-2, 0.3/tools3-6, 0.3/import-check-1, 0.3/import-check-2, 0.3/import-check-3, 0.3/mixed-check-1 | [A repeated `tierkv erase` skipped keys that had been written again](repeated-case-skips-rewritten-key.md) |
| fixed | 0.3/tools4-1 | [The import of an own export removed the TTL of members that were written again](import-removes-ttl-of-rewritten-members.md) |
| fixed | 0.3/tools4-2, 0.3/import-check-3 | [An import removed a refilled key or gave it a TTL, and reported its row as dropped](import-removes-refilled-key.md) |
| fixed | 0.3/tools4-3 | [One unrecoverable key in a snapshot stopped its restore and its export](corrupt-key-blocks-restore-of-snapshot.md) |
| fixed | 0.3/tools4-4 | [The error for a corrupt copy of a backup's cluster record named no remedy](corrupt-cluster-record-names-no-remedy.md) |
| fixed | 0.3/upgrade-check-1 | [A promotion loses the ledger floor of a migration that started on 0.3.0 nodes](promotion-loses-floor-of-older-migration.md) |
| fixed | 0.3/upgrade-check-3 | [A refusal of `upgrade` omits that its remedy needs all nodes stopped](upgrade-refusal-omits-downtime.md) |
| fixed | 0.3/upload-stall-check | [For two minutes after any ejection or return, a node with stalled uploads kept its namespaces](upload-stall-is-missed-after-ejection.md) |
| fixed | 0.3/values-1 | [A long key that was deleted and created again was `CORRUPT` after a crash, and in a backup](edit-of-tombstone.md) |
| fixed | 0.3/values-10 | [A late DELETE of `SCRIPT FLUSH` removed a script that was loaded later](late-delete-removes-loaded-script.md) |
| fixed | 0.3/values-2, 0.3/outside-1 | [After a promotion, a member returned that a transaction had deleted](journal-omits-last-change.md) |
| fixed | 0.3/values-3, 0.3/stress-1 | [A transaction with a script that declares no key aborts every node](keyless-script-aborts-nodes.md) |
| fixed | 0.3/values-4, 0.3/history-6, 0.3/clients-1 | [`ONCE` recorded a transient refusal, so no retry applied](request-id-records-refusal.md) |
| fixed | 0.3/values-5, 0.3/stress-5 | [One transaction blocked its event loop for up to 54 s](transaction-blocks-event-loop.md) |
| fixed | 0.3/values-8 | [A write beyond a transaction's reply limit got `ERR`, but applied](write-beyond-reply-limit-applies.md) |
| fixed | 0.3/watch-start | [A restarted node committed transactions before it knew of their lost watches](restarted-node-misses-lost-watches.md) |
| fixed | backup-late-journal | [A former owner uploaded an erased row to the backup after the receipt was complete](former-owner-journals-erased-row.md) |
| fixed | backup-paused | [A paused `backup` uploaded erased rows after their receipts were complete](paused-backup-uploads-erased-rows.md) |
| fixed | bulk-1 | [After `FLUSHALL` and a bulk import, rows read as nil, writes destroyed them, and deletes did not stick](ingested-rows-vanish-after-flushall.md) |
| fixed | bulk-10 | [A delete that `migrate` followed did not stick](migrated-deletes-return.md) |
| fixed | bulk-11 | [The 0.1.0 importer accepted a new export, and restored erased keys](old-importer-accepts-new-export.md) |
| fixed | bulk-12 | [After a takeover with an unreadable log, a bulk import dropped live keys](ingest-drops-rows-after-unreadable-log.md) |
| fixed | bulk-13 | [`import s3://` stored bytes that failed the object's checksum](import-ignores-source-checksum.md) |
| fixed | bulk-14 | [An export from a machine with a fast clock restored erased keys](export-source-time-too-late.md) |
| fixed | bulk-15 | [`export` failed within seconds on a throttled or slow store](export-fails-on-throttled-store.md) |
| fixed | bulk-16 | [`import` never followed a failover if the isolated node sorted first](import-follows-isolated-node.md) |
| fixed | bulk-17 | [After a `FLUSHALL`, `migrate` copied nothing and reported all keys as copied](migration-reports-dropped-rows-as-copied.md) |
| fixed | bulk-18 | [`migrate` reordered the fields of hashes](migration-reorders-fields.md) |
| fixed | bulk-19 | [`upgrade` after `ledger-key` let running nodes use the bucket's key](upgrade-ignores-ledger-key.md) |
| fixed | bulk-2 | [An export of a bucket backup restored erased keys](export-of-backup-restores-erased-keys.md) |
| fixed | bulk-20 | [A wide hash stopped a restore on small nodes](wide-hash-stalls-restore.md) |
| fixed | bulk-3, f-tools-7 | [A bulk import replaced writes that were acknowledged after it started](bulk-import-replaces-early-writes.md) |
| fixed | bulk-4 | [Two imports in one directory lost or exchanged rows](concurrent-imports-share-sources.md) |
| fixed | bulk-5 | [`migrate --resume` removed most keys without `--accept-removals`](migration-resume-removes-most-keys.md) |
| fixed | bulk-6 | [`migrate` missed a failover or a moved slot](migration-misses-topology-change.md) |
| fixed | bulk-7 | [A delete counted as up to 24 s later, so a restore dropped live keys](delete-time-lost-before-flush.md) |
| fixed | bulk-8 | [An import that resumed after `FLUSHALL` skipped most rows](import-resumes-after-flushall.md) |
| fixed | bulk-9 | [Files with hexadecimal names were read out of order](import-misorders-hexadecimal-names.md) |
| fixed | churn-1 | [After churn on 40 nodes, `verify` still counted a few unreferenced objects](churn-leaves-unreferenced-objects.md) |
| fixed | churn-2 | [Reads got `CORRUPT` in the churn scenario, although no object was damaged](corrupt-reply-after-promotion.md) |
| fixed | clients-1 | [Forked Python workers created equal request IDs, so acknowledged writes were dropped](forked-request-ids.md) |
| fixed | clients-10 | [A cross-slot `MGET` ignored the reply and memory limits](split-read-ignores-reply-limit.md) |
| fixed | clients-12, server-7 | [A healthy node refused pipelined writes that each need a commit](short-serial-pipeline-expires.md) |
| fixed | clients-13, test-python-10 | [After a join, execute_batch passed its 30 s limit](batch-resent-serially.md) |
| fixed | clients-2 | [After a Python transaction with HINCRBYFLOAT, calls got other commands' replies](float-transaction-replies.md) |
| fixed | clients-3, test-python-1, test-python-2, test-python-5, test-python-6 | [One task's flush took the failure of another task's write](flush-takes-other-error.md) |
| fixed | clients-4 | [The replay after a failed flush restored an erased key](replay-after-user-reload.md) |
| fixed | clients-6 | [A graceful stop of the entry node interrupted pipelines, and redis-py doubled increments](drain-interrupts-pipeline.md) |
| fixed | clients-8 | [Client on redis-py 8 and the GLIDE example stopped retrying, and lost the request ID](unreachable-cluster-ends-retries.md) |
| fixed | clients-9, test-python-8 | [aclose hung at the end of asyncio.run](aclose-hangs-at-shutdown.md) |
| fixed | cluster-1, history-2 | [An abandoned or paused `FLUSHALL` ran at any later time, and deleted acknowledged writes](abandoned-flushall.md) |
| fixed | cluster-2 | [After a machine was suspended, acknowledged writes with a TTL expired at once](ttl-after-suspension.md) |
| fixed | cluster-3 | [A node with a new disk served a restored bucket while its peers remembered later manifests](new-disk-serves-restored-bucket.md) |
| fixed | cluster-4 | [An expired key returned when only its owner restarted with a slow clock](expired-key-returns-after-owner-restart.md) |
| fixed | cluster-5 | [A sole survivor never declared two dead nodes failed](sole-survivor-never-takes-over.md) |
| fixed | cluster-6 | [A store outage during a planned move ended cached reads until the store returned](outage-during-planned-move.md) |
| fixed | cluster-9 | [If two of three nodes lost the store together, neither failed over](two-of-three-lose-the-store.md) |
| fixed | cold-start-1 | [After a crash of all nodes, one node's namespaces sometimes returned 4 s late](full-restart-waits-for-unknown-time.md) |
| fixed | commit-1, leads-7 | [Unreadable stream logs gave deleted and older values instead of `CORRUPT`](unlocated-batch-gets-another-filter.md) |
| fixed | commit-2 | [MinIO 2025-01-20 can ignore the condition of a PUT](minio-ignores-conditional-put.md) |
| fixed | commit-3 | [One `DEL` of 20,000 cold keys stalled a thread for up to 46 s](delete-of-many-cold-keys-stalls.md) |
| fixed | commit-4 | [A large log that no manifest named blocked every takeover on a slow link](large-following-log-blocks-takeover.md) |
| fixed | commit-5 | [An `INDETERMINATE` write applied after a later `FLUSHALL`](waiting-write-applies-after-flushall.md) |
| fixed | commit-6 | [`IMPORT` dropped a row for a `FLUSHALL` that never committed](import-reports-uncommitted-flushall.md) |
| fixed | commit-8 | [Failover time grew with `gc_grace`](failover-lists-retained-logs.md) |
| fixed | endpoint-outage-1 | [In an outage, two writes to one slot closed an endpoint connection](outage-closes-endpoint-connections.md) |
| fixed | endpoint-outage-2 | [In an outage, the endpoint answered writes after up to 6 s](endpoint-answers-writes-late.md) |
| fixed | engine-1 | [Beside a backfill, every redirected redis-py write got `UNAVAILABLE`](backfill-fails-order-check.md) |
| fixed | engine-2 | [One endpoint pipeline of `GETEX` made other clients get `OOM`](endpoint-pipeline-exhausts-client-buffers.md) |
| fixed | engine-3 | [`EXPIRE` commands took a full write queue to 2.5 times its limit](expire-overfills-write-queue.md) |
| fixed | engine-4 | [One hexadecimal request ID of 26 digits in 700 always got `EXPIREDID`](hexadecimal-request-id-expires.md) |
| fixed | engine-5 | [A read took 1.2 s with a `CLIENT READTIMEOUT` of 20 ms](background-load-delays-later-read.md) |
| fixed | engine-6 | [A read showed an expiry 1 ms before a queued TTL, and then the old row](expiry-one-millisecond-before-queued-ttl.md) |
| fixed | engine-7 | [In an outage, the endpoint refused an `EXPIRE` that did not directly follow its write](indirect-expire-waits-too-long.md) |
| fixed | erasure-1 | [A plain repair made a slightly outdated copy of the bucket pass the rollback guard](repair-passes-rollback-guard.md) |
| fixed | erasure-2 | [`repair --drop-damaged` dropped intact logs while only long downloads were damaged](repair-probe-too-short.md) |
| fixed | erasure-3 | [On a slow link, `repair --trust-logs` could not read a large stream log](repair-times-out-on-large-log.md) |
| fixed | erasure-4 | [The cache file of a failed ingest held an erased key after `complete`](unpublished-cache-file-outlives-erasure.md) |
| fixed | erasure-5 | [The scrubber skipped the segments of a briefly unreadable run index for a day](scrubber-skips-segments-of-unreadable-index.md) |
| fixed | erasure-6 | [After `--reset-clock`, a restore dropped keys that were deleted and written again](clock-reset-keeps-future-delete-times.md) |
| fixed | erasure-7 | [`verify` reported damage that an owner had just withdrawn](verify-reports-withdrawn-damage.md) |
| fixed | erasure-8 | [One SIGTERM after `node drain` made the node exit with status 1](signal-interrupts-requested-drain.md) |
| fixed | erasure-9 | [An export of a diverged copy of the bucket, at the cluster's own URL, restored deleted keys](export-of-diverged-copy.md) |
| fixed | expiry-1, history-1, server-2 | [`EXEC` committed although its watched key had expired](exec-misses-expiry-of-watched-key.md) |
| fixed | expiry-2, history-6 | [A pipeline's second read returned an older state than its first](pipelined-read-returns-older-state.md) |
| fixed | expiry-3, history-7 | [Two clients saw a write and an expiry in opposite orders](write-and-expiry-in-opposite-orders.md) |
| fixed | f-cluster-1 | [A former owner served a deleted key after its last manifest was put back](restored-manifest-confirms-stale-read.md) |
| fixed | f-cluster-2 | [A failover took 11 s while only the store's HEAD requests hung](takeover-waits-for-head-requests.md) |
| fixed | f-server-7 | [In an outage, the endpoint refused an `EXPIRE` together with the second of two writes](second-write-separates-expire.md) |
| fixed | f-tools-5 | [An export below one namespace's floor batch was refused after other namespaces had its rows](import-refused-after-first-commits.md) |
| fixed | fleet-1 | [A slow node's namespaces move while their queues drain](slow-node-moves-during-drain.md) |
| fixed | fleet-2 | [A small RAM cache evicts a few hot rows beside a backfill](hot-rows-evicted-before-outage.md) |
| fixed | g-server-4 | [A slow reader was closed as stalled, and a long pipeline was not held again](slow-reader-closed-as-stalled.md) |
| fixed | g-tools-2 | [A complete receipt became `pending` again if a later value's TTL outlasted `ledger_retention`](receipt-pending-after-retention.md) |
| fixed | g-tools-4 | [A delete without a stored request ID blocks the replay of `AsyncClient`](delete-without-id-blocks-replay.md) |
| fixed | g-tools-5 | [`migrate --resume` restored a deleted key that the source renamed away and back](migration-restores-renamed-key.md) |
| fixed | g-tools-6 | [`migrate` failed if the source's `timeout` closed an idle connection](migration-fails-on-idle-timeout.md) |
| fixed | history-10 | [An abandoned write restored its key after a `FLUSHALL` that another node had received](abandoned-write-after-flushall.md) |
| fixed | history-3 | [An abandoned `DEL` deleted a later `SET` after a failover, or after many other writes](abandoned-delete-after-failover.md) |
| fixed | history-4, clients-5, test-core-5 | [In an outage the endpoint took an `HSET` and refused its `EXPIRE`](endpoint-separates-expire.md) |
| fixed | history-5, server-3, clients-7 | [The exact repeat of an applied `ONCE` transaction was refused as a reused ID](reset-connection-shortens-transaction.md) |
| fixed | history-8, cluster-8, clients-11, test-order-2 | [On the endpoint, cold reads took 3 to 9 s to fail in an outage](endpoint-cold-read-deadline.md) |
| fixed | history-9, leads-18 | [`DBSIZE` omitted the keys of a draining node, or counted them twice](dbsize-across-drain.md) |
| fixed | K1 | [After a short client partition, an abandoned `DEL` deleted a later acknowledged `SET`](delayed-delete-after-partition.md) |
| fixed | K10, test-damage-1, test-damage-2, t-clients-13 | [After a crash, GLIDE and ioredis send a transaction without its `WATCH`](clients-lose-watch-after-crash.md) |
| fixed | K12 | [`CORRUPT` outlasted wrong 404s by seconds](corrupt-outlasts-wrong-replies.md) |
| fixed | K13 | [Writes timed out for minutes after an outage that filled the queues](writes-time-out-after-outage.md) |
| fixed | K17 | [A node that could not lock its cache directory saved no rollback guard, and blocked erasure and moves](unlockable-cache-directory.md) |
| fixed | K19 | [A failover takes over 2 s with 480 namespaces on three nodes and a link of 1 Gbit/s](slow-failover-with-many-namespaces.md) |
| fixed | K22 | [With a short erasure deadline, a late PUT outlives `complete`](late-upload-outlives-erasure.md) |
| fixed | K23 | [An import restored fields that `MULTI`, `DEL`, `HSET`, `EXEC` had removed](import-restores-fields-of-replaced-row.md) |
| fixed | K24 | [A cross-slot `DEL` on the endpoint applied in part](partial-cross-slot-delete.md) |
| fixed | K25 | [An export that outlasted `gc_grace` failed](export-outlasts-gc-grace.md) |
| fixed | K27 | [A node exited if it restarted during an outage or wrong 404s](node-exits-at-start-in-outage.md) |
| fixed | K4 | [Cluster-port `SCAN` and `DBSIZE` omitted keys with a stale slot map](scan-trusts-stale-slot-map.md) |
| fixed | K5 | [With an unreachable owner, `SCAN` listed expired keys and omitted live ones](scan-judges-without-owner.md) |
| fixed | K6 | [A replaced owner that still ran without the store served deleted values](replaced-owner-serves-stale-reads.md) |
| fixed | K7 | [A paused or cut-off node served deleted values after `node forget` or `repair --apply`](forgotten-node-serves-stale-reads.md) |
| fixed | K8 | [An expired key returned when its owner and witnesses restarted with slower clocks](expired-key-returns-after-full-restart.md) |
| fixed | K9 | [A manifest that is lost with its log, or an old one put back over a claim, undoes writes](restored-manifest-undoes-writes.md) |
| fixed | late-reads-1 | [In a cold start, a read on the endpoint took 4.5 s](endpoint-reads-exceed-two-seconds.md) |
| fixed | late-reads-2 | [On an isolated node, a pipeline of reads failed after about 3 s](reads-wait-in-sequence.md) |
| fixed | late-reads-3 | [Over a broken link between two nodes, the endpoint failed a command after 3 s](connect-outlasts-hold.md) |
| fixed | late-write-1 | [A planned move ended the refusal of writes from before a failover](move-forgets-failover.md) |
| fixed | leads-1 | [aclose returned normally and dropped a submitted ERASE](aclose-drops-waiting-submit.md) |
| fixed | leads-10 | [`--accept-rollback` on a live copy undid writes from before the copy](rollback-discards-stream-tail.md) |
| fixed | leads-11 | [A `clock_skewed` survivor never returned](skewed-survivor-never-returns.md) |
| fixed | leads-12 | [An upload that needed over 10 s blocked its namespace's writes for good](large-upload-never-finishes.md) |
| fixed | leads-13 | [Increments of large hashes put 14 MB into a manifest, and a failover took a minute](edits-enlarge-manifest.md) |
| fixed | leads-14 | [Three cold `MGET`s took up to three times `memory_limit`](cold-mget-exceeds-memory-limit.md) |
| fixed | leads-15 | [Repeats of `FLUSHALL` never reached the last namespaces](flushall-misses-last-namespaces.md) |
| fixed | leads-16 | [`--trust-logs` lost writes if listings omitted entries](trust-logs-trusts-incomplete-listings.md) |
| fixed | leads-17 | [Two lost segments over one range were never recorded, and compaction kept failing](overlapping-lost-segments-not-recorded.md) |
| fixed | leads-19 | [With `scaleReads`, an ioredis pipeline read a value after its `DEL`](redirected-read-passes-write.md) |
| fixed | leads-2 | [submit raised another write's request ID, so its repeat was acknowledged but not applied](submit-raises-other-request-id.md) |
| fixed | leads-20 | [A Delta Lake partition was imported with its removed files](import-accepts-table-partition.md) |
| fixed | leads-21 | [A single node whose clocks ran fast destroyed a live counter in an outage](fast-clock-in-outage.md) |
| fixed | leads-22 | [A split `MSET` answered `ERR` and set a key](split-mset-error-applies.md) |
| fixed | leads-23 | [After `HDEL` of a hash's only field, an import dropped the row's other fields](last-field-delete-drops-whole-row.md) |
| fixed | leads-24 | [`SET XX` with a past expiry time added no ledger entry for an absent key](conditional-past-expiry-has-no-entry.md) |
| fixed | leads-25 | [`ERASE` just after `upgrade` gave an invalid receipt and no ledger entry](erase-just-after-upgrade.md) |
| fixed | leads-26 | [An outage during `migrate` lengthened TTLs](migration-outage-lengthens-ttls.md) |
| fixed | leads-27 | [A node whose drain timed out did not exit](timed-out-drain-never-exits.md) |
| fixed | leads-28 | [`CONFIG SET` shrank the row cache](reload-shrinks-row-cache.md) |
| fixed | leads-3 | [A queued `FLUSHALL` started after its connection had closed](flushall-starts-after-close.md) |
| fixed | leads-4 | [One transaction made a log that nothing could download, so its namespace never opened again](log-above-download-limit.md) |
| fixed | leads-5 | [`--trust-logs` gave up every attached namespace for one flipped bit](trust-logs-gives-up-attached-namespaces.md) |
| fixed | leads-6 | [`--trust-logs` ignored a gap in the logs of a stream, and erased keys returned](trust-logs-ignores-stream-gap.md) |
| fixed | leads-8 | [After the runbook's deletion of a registration, `ERASURE` said `complete` while a cache held the values](erasure-after-deleted-registration.md) |
| fixed | leads-9 | [One failing object stopped the scrubber, so a recoverable loss became permanent](failing-object-stops-scrubber.md) |
| fixed | n-tools-1 | [`migrate` stopped once all nodes had new addresses](migration-stops-after-node-replacement.md) |
| fixed | n-tools-2 | [In an outage, a read from the SSD failed between a refused write and an old one](ssd-read-fails-behind-refused-write.md) |
| fixed | o-serving-2 | [A rolling restart failed the writes of threads that share a GLIDE client and a key](glide-turn-check-fails-rolling-restart.md) |
| fixed | o-serving-3 | [After a move, the asyncio client of GLIDE reverses concurrent calls](glide-reverses-concurrent-calls.md) |
| fixed | o-serving-4 | [When a crashed node returns, a GLIDE pipeline can undo its `DEL` without an error](glide-pipeline-reorders-after-quick-restart.md) |
| fixed | operator-1 | [Plain `repair --apply` made an intact run unreadable for good](plain-repair-loses-intact-run.md) |
| fixed | operator-10 | [Beside a 0.1.0 node, `FLUSHALL` replied `OK` and cleared one node](flushall-in-mixed-cluster.md) |
| fixed | operator-11 | [`tierkv dev` deleted unrelated directories named `node-NUMBER`](dev-deletes-unrelated-directory.md) |
| fixed | operator-2 | [`--drop-damaged` dropped intact logs that its plan did not name](drop-damaged-drops-intact-logs.md) |
| fixed | operator-3 | [For a truncated table, `verify` and the plan listed a fraction of what was dropped](verify-understates-truncated-table.md) |
| fixed | operator-4 | [A repeated `repair --trust-logs` revived a deleted key](repeated-repair-revives-deleted-key.md) |
| fixed | operator-5 | [`export`, `verify` and the plan of `repair` failed beside a cluster that took writes](tools-fail-beside-writes.md) |
| fixed | operator-6, f-tools-3, f-tools-8 | [After a restore, `ERASURE` said `complete` while the bytes existed](erasure-complete-after-restore.md) |
| fixed | operator-7 | [A torn newest manifest blocked a namespace while `verify` passed and `repair` did nothing](torn-manifest-is-not-repaired.md) |
| fixed | operator-9 | [One node's flags relaxed the cluster's default erasure deadline and retention](node-relaxes-default-settings.md) |
| fixed | order-check-1 | [In a rolling restart, the pipeline of a redis-py client with one thread got `UNAVAILABLE`](order-check-counts-redirected-writes.md) |
| fixed | outage-memory | [A node's memory grows a little after its write queue is full](memory-grows-late-in-outage.md) |
| fixed | p-serving-1 | [After a crash, a GLIDE pipeline that repeats a write restored its deleted key](equal-glide-write-passes-as-resend.md) |
| fixed | p-serving-2 | [After a crash, many concurrent ioredis `ERASE` and `ONCE` calls failed](ioredis-extension-fails-with-its-report.md) |
| fixed | p-serving-3, o-serving-1 | [In a store stall, a write behind an uncached read expired and closed its endpoint connection](write-expires-behind-cold-read.md) |
| fixed | p-serving-4 | [After a crash, an ioredis pipeline that repeats a write can restore its deleted key](equal-ioredis-write-undoes-delete.md) |
| fixed | p-tools-1 | [The cutover reported a false difference while hashes expired](migration-reports-expiring-hashes-as-different.md) |
| fixed | p-tools-2 | [One fault of the cluster ended `migrate --resume` during its scans](migration-resume-stops-at-a-target-fault.md) |
| fixed | p-tools-3 | [`migrate` read ambiguous keys 5 s late, and missed their deletes](migration-defers-reads-of-deleted-keys.md) |
| fixed | q-clients-1 | [After a crash, the write behind `ONCE` or `ERASE` in a redirected ioredis pipeline failed](ioredis-write-fails-behind-extension.md) |
| fixed | q-clients-2, q-clients-3 | [A large batch of redirected writes fails in part](large-redirected-batch-fails.md) |
| fixed | q-clients-4 | [While a crashed node is not forgotten, a rolling restart fails ioredis writes of a shared key](old-crash-refuses-ioredis-writes.md) |
| fixed | q-core-1 | [In an outage, a cached read on the endpoint waited for the commit of a later write](read-waits-for-later-write-in-outage.md) |
| fixed | q-core-2 | [With exhausted client buffers, the endpoint fails pipelines that read and then write a slot](read-window-fails-writes.md) |
| fixed | q-core-3 | [With exhausted client buffers, the endpoint refuses the `EXPIRE` of an applied write](read-window-separates-expiry.md) |
| fixed | q-tools-1 | [A plain import that was killed after its last row wrote all rows again](plain-import-killed-after-last-row.md) |
| fixed | q-tools-2 | [A restart or an outage before its first row ended a plain import](plain-import-ends-on-outage-before-first-row.md) |
| fixed | q-tools-4 | [The exact restore of a new export exited with status 1 after an upgrade](exact-restore-fails-after-upgrade.md) |
| fixed | q-tools-5 | [A plain import withheld the rows whose keys another import wrote during its start](plain-import-withholds-rows-beside-another.md) |
| fixed | reading-1 | [A state file of an earlier release was refused with a misleading cause](import-state-of-earlier-release.md) |
| fixed | reading-2 | [A takeover discarded the commit times of a stream](takeover-discards-commit-times.md) |
| fixed | request-path-792 | [Reads of a long pipeline fail late while two nodes lose each other repeatedly](late-read-errors-in-repeated-isolation.md) |
| fixed | server-1 | [A key whose TTL was renewed twice read as expired, and then returned](twice-renewed-key-reads-as-expired.md) |
| fixed | server-10 | [`backfill_percent` could not be changed live](backfill-percent-not-live.md) |
| fixed | server-11 | [`DBSIZE` and `SCAN` got `OOM` on an idle node of 256 MiB](scan-needs-all-client-buffers.md) |
| fixed | server-12 | [An existing cache directory kept mode 0755](cache-directory-mode.md) |
| fixed | server-13 | [An error text could hold a key](error-repeats-misplaced-key.md) |
| fixed | server-4 | [One large transaction stalled a thread for up to 50 s](long-transaction-stalls-thread.md) |
| fixed | server-5 | [Unread replies to forwarded writes took three times `memory_limit`](forwarded-write-replies-unbounded.md) |
| fixed | server-6 | [A lone client that half-closed got false refusals](half-close-false-refusals.md) |
| fixed | server-8 | [A connection that streamed blank lines outlived the `AUTH` deadline](blank-lines-outlive-auth-deadline.md) |
| fixed | server-9 | [A removed user's connection stayed open](removed-user-stays-connected.md) |
| fixed | simulation-replay | [Some simulation seeds did not replay identically](simulation-replays-differ.md) |
| fixed | slow-prefix | [Slow log uploads of some namespaces fail writes to the node's other namespaces](slow-namespace-delays-stream.md) |
| fixed | stress-4 | [A plain import restored the old value of a key that was rewritten and had expired](import-restores-expired-rewrite.md) |
| fixed | t-clients-1, t-clients-3, f-server-5 | [A redis-py write undid its `DEL` if it was resent after 5 s, or two minutes after a move](late-resend-passes-order-check.md) |
| fixed | t-clients-10 | [A healthy endpoint refused the writes of a pipeline whose reads each wait for a commit](endpoint-fails-waiting-pipeline.md) |
| fixed | t-clients-11, g-server-1 | [In an outage, a node closed a connection inside a long pipeline, and redis-py doubled its increments](expired-write-closes-inside-pipeline.md) |
| fixed | t-clients-12 | [A drain cut a pipeline whose sending paused for 100 ms](drain-cuts-paused-pipeline.md) |
| fixed | t-clients-2 | [The endpoint reported an owner's `OOM` as `EXECABORT`](endpoint-hides-error-behind-execabort.md) |
| fixed | t-clients-4 | [A read of a shared redis-py client can miss the delete before it in its pipeline](shared-redis-py-reads-before-its-write.md) |
| fixed | t-clients-6 | [A transaction that was refused as too large applied in a replay, after an erasure](refused-transaction-applies-in-replay.md) |
| fixed | t-clients-7 | [Idle watches on the endpoint took an owner past its memory limit](forwarded-watches-hold-client-buffers.md) |
| fixed | t-clients-8 | [Refused writes of a connection's last written key bypassed its limits](refused-writes-bypass-connection-limits.md) |
| fixed | t-history-1 | [One failed load failed all later transactions on its key](failed-load-fails-later-writes.md) |
| fixed | t-history-2, t-history-3, f-cluster-3 | [Two clients saw a write and an expiry in opposite orders](expiry-passes-multi-key-request.md) |
| fixed | t-history-4 | [On the endpoint, an outage separated a write from its `EXPIRE` if that had a request ID](request-id-separates-expiry.md) |
| fixed | t-history-5 | [Under CPU overload, the endpoint took an `HSET` and refused its `EXPIRE`](stalled-endpoint-separates-expire.md) |
| fixed | t-operator-1 | [The uploads of a failed repair held erased values after `complete`](failed-repair-outlives-erasure.md) |
| fixed | t-operator-11 | [After a clock dispute, a restore dropped keys that were deleted and written again](dispute-makes-old-deletes-recent.md) |
| fixed | t-operator-2 | [`import` accepted keys such as `1.2345678E7`](import-accepts-java-float-keys.md) |
| fixed | t-operator-3, f-tools-6 | [After a repair, a restore dropped keys that were deleted and written again](repair-makes-old-deletes-recent.md) |
| fixed | t-operator-4 | [After `configure` shortened the erasure deadline, a paused bulk importer uploaded erased rows](shortened-deadline-outruns-importer.md) |
| fixed | t-operator-5 | [A restore silently undid later `configure` commands](restore-reverts-settings.md) |
| fixed | t-operator-6 | [After a delete of over 65,536 fields, an import dropped the whole row](many-field-deletes-drop-row.md) |
| fixed | t-operator-7 | [A backup on which a restore had been tested passed the rollback guard, so erased keys returned](tested-backup-passes-rollback-guard.md) |
| fixed | test-clients-1 | [redis-py 7 lost its `WATCH` in a graceful stop, and `EXEC` restored a deleted key](redis-py-loses-watch.md) |
| fixed | test-clients-3, test-python-3, test-python-4, test-scan-1 | [AsyncClient.write overtook a failed submit, so the replay restored an erased key](write-overtakes-failed-submit.md) |
| fixed | test-clients-4 | [With TLS or `QUIT`, an abandoned write destroyed a later acknowledged one](trailing-bytes-hide-close-time.md) |
| fixed | test-clients-5 | [With `scaleReads: "slave"`, an ioredis pipeline that starts with a read gets `UNAVAILABLE` for its writes](ioredis-pipeline-on-replica-port.md) |
| fixed | test-clients-6 | [GLIDE's `SET` overtook its `DEL` if the redirecting node had not seen the crash](glide-order-without-seen-crash.md) |
| fixed | test-clients-7 | [Idle connections with an open `MULTI` held all client buffers](idle-transaction-keeps-buffers.md) |
| fixed | test-clients-8 | [In a rolling restart, a redis-py pipeline's `SET` overtook its `DEL` if threads shared the client](shared-redis-py-splits-pipeline.md) |
| fixed | test-cluster-1 | [Replaced 0.1.0 processes that still ran without the store served deleted keys](replaced-old-release-serves-stale-reads.md) |
| fixed | test-cluster-2 | [After a node's `endpoint` was changed and changed back, it served a restored bucket](rollback-guard-after-endpoint-change.md) |
| fixed | test-cluster-3 | [Nodes that stopped cleanly while the store was down needed an operator after a reboot](clean-stop-in-outage-needs-operator.md) |
| fixed | test-cluster-5 | [During an upgrade, a pause of only the witnesses ends an old owner's cached reads for the rest of an outage](old-owner-with-paused-witnesses.md) |
| fixed | test-cluster-6 | [A node that lost the store and got SIGTERM blocked writes for 36 s](draining-node-without-store.md) |
| fixed | test-cluster-7 | [`repair --apply` said that cleanly stopped nodes had not stopped cleanly](repair-blames-clean-stop.md) |
| fixed | test-core-1 | [A write that only found its key expired made a bulk import discard that row](write-without-effect-hides-ingested-row.md) |
| fixed | test-core-2 | [The repeat of an applied `ONCE` transaction got a null reply if its watched slot had moved](lost-watch-hides-request-id.md) |
| fixed | test-core-3 | [Cluster-port `SCAN` omitted a key whose TTL renewal was queued](scan-omits-renewed-key.md) |
| fixed | test-core-6 | [A pipelined `ERASURE` saw the write behind it](erasure-query-sees-later-write.md) |
| fixed | test-core-7 | [An ingest step applied after it got `UNAVAILABLE`](refused-ingest-step-applies.md) |
| fixed | test-damage-3 | [An export of a backup older than `ledger_retention`, at the cluster's own URL, restored deleted keys](export-of-backup-outlasts-ledger.md) |
| fixed | test-damage-4 | [`repair --drop-damaged` always failed if a restored segment's damage filter was lost](repair-fails-on-filter-of-restored-segment.md) |
| fixed | test-endpoint-1 | [After a short outage, an endpoint connection's pipelined cold reads kept failing](shedding-outlasts-outage.md) |
| fixed | test-endpoint-2, t-operator-9, f-tools-1, f-tools-2, g-tools-3 | [`migrate` recorded expired and unsupported keys as deleted](migration-records-false-deletes.md) |
| fixed | test-endpoint-3 | [In a graceful restart, a redirected redis-py write gets `UNAVAILABLE` if another client has just written its key](order-check-refuses-independent-writes.md) |
| fixed | test-endpoint-4 | [The endpoint refused the writes of a pipeline whose large replies were read late](slow-reader-loses-small-writes.md) |
| fixed | test-endpoint-5 | [`migrate` skipped all keys of a node of an earlier release](migration-skips-keys-of-earlier-node.md) |
| fixed | test-endpoint-6, f-tools-4 | [`migrate --resume` restored followed deletes if the source had returned to an older state](migration-copies-rolled-back-source.md) |
| fixed | test-endpoint-7 | [An endpoint pipeline with large replies ran one write per commit](endpoint-serializes-writes.md) |
| fixed | test-final-1 | [A read could see half of a multi-key `DEL` that followed a `PERSIST`](read-sees-part-of-multi-key-delete.md) |
| fixed | test-final-2 | [A resumed import repeated a split transaction over an acknowledged write](resumed-import-repeats-split-transaction.md) |
| fixed | test-last-1, test-last-2, t-operator-10 | [`migrate` records no delete if the key's copy has expired or expires within a second](migration-misses-deletes-near-expiry.md) |
| fixed | test-order-1 | [Reads of a hash with field TTLs ran one for each commit, and stalled their connection](sliding-window-stalls-connection.md) |
| fixed | test-order-2 | [In an outage, each pipelined endpoint read of a renewed key took its own `read_timeout`](endpoint-reads-time-out-serially.md) |
| fixed | test-order-3 | [A read that waited for a commit could order a later write before an expiry](waiting-read-reverses-expiry.md) |
| fixed | test-order-4, test-order-6 | [A graceful stop withheld the reply to a write, so a client with a short timeout applied it twice](drain-withholds-short-reply.md) |
| fixed | test-order-5 | [A closed connection's `INCR` applied, and the `EXPIRE` behind it was dropped](closed-increment-loses-expire.md) |
| fixed | test-order-7 | [After `FLUSHALL` and a bulk import, RAM cached no imported row](ingested-rows-uncached-after-flushall.md) |
| fixed | test-order-lead-1 | [`CLIENT READTIMEOUT` did not bound a read that waited for another client's commit](client-timeout-ignores-commit-wait.md) |
| fixed | test-python-7 | [A Python write that waited for capacity overtook a failed write of its key](waiting-write-overtakes-failed-write.md) |
| fixed | test-python-9 | [The Python Client did not follow a failover from an isolated node](client-stays-on-isolated-node.md) |
| fixed | test-repair-1 | [The plan of `--accept-rollback` named too late a time for repeating deletes](rollback-plan-names-late-time.md) |
| fixed | test-repair-2 | [`--trust-logs` restored erased keys if a stream had lost its oldest logs](trust-logs-ignores-oldest-stream-logs.md) |
| fixed | test-repair-3 | [The work limit stopped `tierkv import`, and refused cheap transactions](work-limit-stops-import.md) |
| fixed | test-repair-4 | [An idle node refused every `DEL` of several large cold rows](delete-of-cold-large-rows-refused.md) |
| fixed | test-repair-5 | [After `--trust-logs` gave up a gap in a stream, the rollback guard still refused the namespace](guard-refuses-repaired-namespace.md) |
| fixed | test-repair-6 | [After log uploads had hung, a large write blocked its namespace for as long again](hung-large-log-delays-recovery.md) |
| fixed | test-repair-7 | [`HSETEX NX` or `FNX` with a past expiry time recorded a delete although it could not run](failed-nx-condition-records-delete.md) |
| fixed | test-restore-1 | [`migrate --resume` missed a flush during its removal check](migration-misses-flush-during-check.md) |
| fixed | test-restore-2 | [A bulk import of other data adopted the ingests of an interrupted one](bulk-import-adopts-other-input.md) |
| fixed | test-restore-3 | [After an unreadable log, each restart made old deletes recent](restart-makes-old-deletes-recent.md) |
| fixed | test-restore-4 | [An export of a backup at the cluster's own URL restored erased keys](export-of-backup-at-same-url.md) |
| fixed | test-restore-5 | [`import s3://` accepted an Iceberg table with over 1,000 manifest files](import-misses-iceberg-log.md) |
| fixed | test-restore-6 | [A download of the source's RDB file ended a migration](rdb-download-ends-migration.md) |
| fixed | test-restore-7 | [`import` refused file names whose order is clear](import-refuses-unambiguous-names.md) |
| fixed | test-restore-8 | [`export` wrote deleted values from a bucket that an earlier release had repaired](export-ignores-wrong-filter.md) |
| fixed | test-restore-9 | [`repair --drop-damaged` emptied an intact namespace, and then failed](repair-trusts-damaged-downloads.md) |
| fixed | test-scan-2, test-scan-3 | [After a second move, GLIDE's order check missed split pipelines and refused single writes](glide-order-after-second-move.md) |
| fixed | test-scan-5, test-scan-6, test-scan-7, f-server-6, f-server-8, g-tools-1 | [AsyncClient resent a failed submit that its application never replayed](abandoned-submit-is-resent.md) |
| fixed | test-scan-8 | [`migrate --compare` counted each extra key once for each node](migration-counts-keys-per-node.md) |
| fixed | test-scan-9 | [`DBSIZE` stayed `UNAVAILABLE` in a cluster that had shrunk to one node](dbsize-after-shrinking.md) |
| fixed | test-tools-1 | [Plain `repair --apply` gave up a lost stream, and erased keys returned](plain-repair-gives-up-lost-stream.md) |
| fixed | test-tools-10 | [Malformed UTF-16 was imported with replacement characters](malformed-utf-16-imported.md) |
| fixed | test-tools-11 | [The advised `--accept-lost-deletes` failed until the state file was deleted](accept-lost-deletes-cannot-resume.md) |
| fixed | test-tools-12 | [`migrate` ignored the source's other databases](migration-ignores-other-databases.md) |
| fixed | test-tools-13 | [A takeover kept waiting for a mistyped `max_clock_skew` after its correction](takeover-ignores-corrected-clock-skew.md) |
| fixed | test-tools-14 | [`repair --apply` and `node forget` missed a healthy 0.1.0 node from a machine that reached only the store](tools-miss-running-old-node.md) |
| fixed | test-tools-15 | [A paused bulk importer uploaded erased rows after their receipts were complete](paused-importer-uploads-erased-rows.md) |
| fixed | test-tools-16 | [An export beside a bulk commit was no snapshot](export-mixes-states-across-ingest.md) |
| fixed | test-tools-17 | [After `repair --reset-clock`, earlier receipts stayed `pending`](receipt-pending-after-clock-reset.md) |
| fixed | test-tools-2 | [A restored namespace that was refused was later served without a repair](evacuation-defeats-rollback-guard.md) |
| fixed | test-tools-3, test-core-4 | [`ERASURE` said `complete` while a later value of the key was stored](erasure-complete-with-later-value.md) |
| fixed | test-tools-4 | [After a lossy repair, compaction discarded every intact `DEL` entry](new-floor-discards-ledger-entries.md) |
| fixed | test-tools-5 | [`migrate` from a disconnected replica exited 0 with stale keys](migration-from-disconnected-replica.md) |
| fixed | test-tools-6 | [With `--replace`, an earlier row won if all fields of the last were deleted](replace-keeps-earlier-row.md) |
| fixed | test-tools-7 | [A refused wide row was applied in part](wide-row-applies-in-part.md) |
| fixed | test-tools-8 | [An export that another program had saved again was imported as a table](resaved-export-imported-as-table.md) |
| fixed | test-tools-9 | [Text keys such as `42.0` passed in Parquet and JSON Lines](typed-text-keys-unchecked.md) |
| fixed | test-upgrade-1 | [After a temporary downgrade, the rollback guard ignored the numbers that the earlier release had saved](rollback-guard-ignores-downgrade.md) |
| fixed | test-upgrade-2 | [After many restarts, a replacement forgot that its 0.1.0 predecessor may run, which then served deleted keys](restarts-drop-running-predecessor.md) |
| fixed | test-upgrade-3 | [During an upgrade from 0.1.0, one crash with a lost disk blocks the next failover, although `status` reports convergence](replaced-witness-blocks-failover-in-upgrade.md) |
| fixed | tiers-1 | [Failed downloads during a warm-up marked a partial cache file as complete](warm-up-marks-partial-cache-file-complete.md) |
| fixed | tiers-3 | [A slow cache disk during a warm-up stopped compaction, and then all writes](slow-disk-stops-compaction.md) |
| fixed | tiers-4 | [A damaged segment was not republished although the SSD held its lost rows](segment-not-republished-from-cached-rows.md) |
| fixed | tools-1 | [A request ID that is reused after its reply is erased gets `APPLIED`](reused-request-id-after-erasure.md) |
| fixed | tools-2 | [An import without `--bulk` replaced writes that were acknowledged while it ran](plain-import-replaces-concurrent-writes.md) |
| fixed | tools-3 | [The `ONCE` examples reported a refused repeat as the outcome of the write](once-examples-hide-unknown-outcome.md) |
| fixed | tools-4 | [The test of a bulk import across a restart failed at times](former-owner-test-is-flaky.md) |
| fixed | u-clients-1 | [A delete by `EXPIRE 0` overtook a failed submit, whose replay restored the key](past-expiry-overtakes-failed-submit.md) |
| fixed | u-clients-2 | [`AsyncClient` forgot unsent submits, so their replay restored an erased key](unsent-submit-is-forgotten.md) |
| fixed | u-clients-3 | [The `ONCE` examples reported a refusal by one node as the outcome of a write](node-refusal-ends-retries.md) |
| fixed | u-clients-4 | [A write that a replay had cancelled was later reported as applied](cancelled-write-reports-applied.md) |
| fixed | u-operator-1 | [`migrate` missed `HDEL`s of a busy hash](migration-misses-hdel-of-busy-hash.md) |
| fixed | u-operator-2 | [An import resumed the state file of another build with the same version](import-resumes-state-of-other-build.md) |
| fixed | u-operator-3 | [`migrate` lengthened TTLs by the transfer time](migration-lengthens-ttls.md) |
| fixed | u-operator-4 | [A node that was upgraded from 0.1.0 onto another disk let `ERASURE` say `complete`](upgrade-forgets-former-disk.md) |
| fixed | user-trial-D1, user-trial-D4 | [An import with a newer source time restored an erased key](import-restores-erased-key.md) |
| fixed | v-clients-1 | [In a graceful restart, a resent `SET` of a shared redis-py client undid its `DEL`](second-move-loses-order-check.md) |
| fixed | v-clients-2 | [In a failover, a resent `SET` of a shared redis-py client can undo its `DEL`](shared-redis-py-splits-pipeline-in-failover.md) |
| fixed | v-clients-3 | [After a move, a redis-py 7 client with one thread got `UNAVAILABLE` for a repeated value](order-check-keeps-second-redirect.md) |
| fixed | v-clients-4 | [In a graceful stop, a redis-py pipeline with over 1,024 writes of one key failed](order-check-limits-writes-of-one-key.md) |
| fixed | v-clients-5, w-clients-2, y-clients-2 | [A redis-py pipeline that took over 3 s to send restored deleted keys when its slot returned](long-pipeline-outlasts-redirect.md) |
| fixed | v-clients-6 | [Changing a user made redis-py apply a pipeline twice](user-reload-repeats-pipeline.md) |
| fixed | v-clients-7 | [`execute_batch` could never run one hexadecimal digest in 7,000](digest-of-batch-expires.md) |
| fixed | v-clients-8 | [A redis-py pipeline got `UNAVAILABLE` if its namespace returned to a node within 5 s](order-check-outlives-ownership.md) |
| fixed | v-core-1 | [`EXEC` succeeded although its watched key expired after the `WATCH`](watch-misses-pending-expiry.md) |
| fixed | v-core-2 | [An abandoned write that TCP resent within 200 ms undid a later write](fast-retransmission-hides-close.md) |
| fixed | v-core-3 | [A write that waited in the node ran without a proof of its client](held-write-without-proof.md) |
| fixed | v-core-4 | [An abandoned write of over 4 MiB skipped the check for a close](large-write-skips-close-check.md) |
| fixed | v-operator-3 | [The import of an export dropped rows that were deleted and written again during the export](restore-drops-rewritten-rows.md) |
| fixed | v-operator-4 | [If a key's last row had expired, an import kept its earlier row](expired-last-row-keeps-earlier-row.md) |
| fixed | w-clients-1 | [A slot's owner refused the writes of a redis-py client that never paused](repeated-redirect-refuses-writes.md) |
| fixed | w-tools-1 | [After a restore without `nodes/`, a node with another cache directory made `ERASURE` say `complete`](erasure-complete-after-lost-registrations.md) |
| fixed | w-tools-2 | [A `configure` between a restore and the start lost a stricter erasure deadline](configure-after-restore-loses-settings.md) |
| fixed | x-clients-1 | [A split redis-py pipeline that repeats a write restored its deleted key](equal-direct-write-passes-as-resend.md) |
| fixed | x-clients-3, x-clients-4, y-clients-1 | [After a crash or a pause, the `SET` of an ioredis pipeline undid its `DEL`](ioredis-splits-pipeline-after-crash.md) |
| fixed | x-clients-5, x-clients-7 | [A split redis-py pipeline that is slow to send can undo its `DEL`](slow-split-pipeline-outlasts-order-check.md) |
| fixed | x-clients-6 | [`AsyncClient` forgot a submit that a timeout cancelled, so its replay restored an erased key](cancelled-submit-is-forgotten.md) |
| fixed | x-core-1 | [With `CLIENT READTIMEOUT`, the endpoint failed cached reads of a distant owner](client-read-timeout-fails-cached-reads.md) |
| fixed | x-core-2 | [In an outage, a read of a renewed key failed the cached reads beside it on the endpoint](queued-renewal-fails-cached-reads.md) |
| fixed | x-core-3, y-core-5 | [In an outage, the endpoint answered an `EXPIRE` after 5.5 s](endpoint-expiry-exceeds-five-seconds.md) |
| fixed | x-core-3b | [In an outage, a busy endpoint connection with cold reads and writes got replies after up to 6 s](endpoint-read-behind-limit-exceeds-five-seconds.md) |
| fixed | x-core-4 | [Pipelined reads on the endpoint took 3.7 times `memory_limit`](endpoint-reads-exceed-memory-limit.md) |
| fixed | x-core-5 | [A rolling restart failed the reads of a long pipeline on the endpoint](deferred-reads-get-no-hold.md) |
| fixed | x-core-5b | [On the endpoint, the read of a silent owner can fail after 2.9 s beside large replies](late-read-error-beside-large-replies.md) |
| fixed | x-operator-1 | [After the restore of an incremental copy, `ERASURE` said `complete` while objects held the erased values](erasure-complete-after-incremental-copy.md) |
| fixed | x-operator-2 | [`migrate` missed the `HDEL` of a rewritten field if another field expired in the same round](migration-misses-hdel-beside-field-expiry.md) |
| fixed | x-operator-3 | [An import of joined CSV files swapped fields or stored a header](joined-csv-files-swap-fields.md) |
| fixed | x-operator-4 | [An export beside a failover held writes that never applied](export-holds-unadopted-log.md) |
| fixed | x-operator-5 | [`migrate` ignored a `DEL` that directly followed the expiry of one field of its hash](migration-misses-del-after-field-expiry.md) |
| fixed | x-operator-6 | [An export of a diverged copy from before `upgrade` passed the history check, and restored erased keys](export-of-copy-from-before-upgrade.md) |
| fixed | x-operator-empty-part | [One empty JSON Lines file made `import` reject its directory](empty-json-lines-part-fails-import.md) |
| fixed | x-operator-late-upload-window | [The manual listed `late_upload_window` as changeable on a running node](late-upload-window-listed-as-changeable.md) |
| fixed | y-clients-3 | [A GLIDE write gets `UNAVAILABLE` if its namespace returns to a node within 5 s](glide-write-fails-after-two-moves.md) |
| fixed | y-core-1 | [On the endpoint, `CLIENT READTIMEOUT` ran while a read waited for its client](client-read-timeout-counts-postponed-wait.md) |
| fixed | y-core-3 | [On the endpoint, a read between a write and its `EXPIRE` left the row without a TTL](read-separates-write-from-expiry.md) |
| fixed | y-core-4 | [Forwarded reads of large rows can take their owner beyond `memory_limit`](forwarded-loads-exceed-memory-limit.md) |
| fixed | y-tools-1 | [A bulk import of an export beside another source restored deleted and erased keys](bulk-import-shares-export-batch.md) |
| fixed | y-tools-2 | [A plain import that was killed before its first row replaced the writes since its first start](plain-import-killed-before-first-row.md) |
| fixed | y-tools-3 | [After a restore without `nodes/`, forgetting the first node made `ERASURE` say `complete`](forget-confirms-unregistered-caches.md) |
| fixed | z-clients-1 | [After a crash, a fifth of ioredis's awaited `ERASE` and `ONCE` commands failed](order-check-refuses-ioredis-extensions.md) |
| fixed | z-clients-2 | [Cancelling many waiting submits of one key blocked the event loop of `AsyncClient`](cancelled-submits-block-event-loop.md) |
| fixed | z-clients-3 | [In a planned move after a crash, ioredis's only write of a key got `UNAVAILABLE`](ioredis-write-conflicts-with-itself.md) |
| fixed | z-clients-4 | [On the endpoint, a long pipeline waited again and again for a missing owner](large-replies-renew-failed-hold.md) |
| fixed | z-clients-5 | [A node that had just returned redirected ioredis writes without the order check](ioredis-redirect-is-not-reported.md) |
| fixed | z-core-1 | [On the endpoint, an `EXPIRE` at the end of a long pipeline failed the reads before it](expiry-fails-reads-of-long-pipeline.md) |
| fixed | z-tools-1 | [Without a clean cutover, the migration floor covered only the first hidden delete](migration-floor-misses-later-deletes.md) |
| fixed | z-tools-2 | [A node that replaced its damaged registration lost the wait for unregistered caches](damaged-registration-loses-unregistered-caches.md) |
| fixed | z-tools-2b | [After a restore without `nodes/`, forgetting a damaged registration made `ERASURE` say `complete`](forget-of-damaged-registration-ends-wait.md) |
| fixed | z-tools-3 | [After a restore, a forgotten node hid the loss of the other registrations](forgotten-node-hides-lost-registrations.md) |
| fixed | z-tools-4 | [The import of another file adopted the job of an import that was killed before its first row](plain-import-adopts-job-of-other-sources.md) |
