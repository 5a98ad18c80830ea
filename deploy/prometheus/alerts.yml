# Alert rules for a scrape job named "tierkv". See docs/reference/monitoring.md.
groups:
  - name: tierkv
    rules:
      - alert: TierkvNodeDown
        expr: >-
          up{job="tierkv"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            Prometheus cannot scrape {{ $labels.instance }}.
      - alert: TierkvNamespacesBlocked
        expr: >-
          tierkv_cluster_blocked_namespaces > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} cannot take over {{ $value }} namespaces. `tierkv status` shows the cause.
      - alert: TierkvNamespacesUnserved
        expr: >-
          tierkv_cluster_unserved_namespaces > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} knows no owner of {{ $value }} namespaces. Restart no further node.
      - alert: TierkvNodeIsolated
        expr: tierkv_cluster_is_isolated == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            No other node answers {{ $labels.instance }}. They are down, or its network is partitioned.
      - alert: TierkvRollbackRefused
        expr: >-
          increase(tierkv_cluster_rollbacks_refused_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} found a manifest older than one that it has seen. The bucket may have been
            restored.
      - alert: TierkvDataDamaged
        expr: >-
          increase(tierkv_engine_unreadable_logs_total[10m]) > 0 or
          tierkv_namespace_damaged_ranges > 0 or increase(tierkv_server_errors_total{code="CORRUPT"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} has keys in a corrupt or missing segment. Run `tierkv verify`.
      - alert: TierkvHarmfulLifecycleRule
        expr: tierkv_store_has_harmful_lifecycle_rule == 1
        labels: {severity: critical}
        annotations:
          summary: >-
            A lifecycle rule of the bucket expires or archives objects. Remove it; the log of {{ $labels.instance }} names it.
      - alert: TierkvObjectUnreadable
        expr: >-
          tierkv_namespace_suspected_objects > 0 or tierkv_namespace_blocked_runs > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: >-
            Namespace {{ $labels.namespace_id }} cannot read a table object, so its erasure waits. If the
            store is healthy, run `tierkv verify`.
      - alert: TierkvStoreWrongReplies
        expr: >-
          increase(tierkv_tree_recovered_objects_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} got repeated 404s or damaged downloads for an object that is intact now.
      - alert: TierkvOutputRejected
        expr: >-
          increase(tierkv_tree_rejected_outputs_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} built a table object that differs from its input. Its memory may be faulty.
      - alert: TierkvBlockFilterIncomplete
        expr: tierkv_namespace_is_block_filter_incomplete == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            RAM lacks some erased keys of namespace {{ $labels.namespace_id }}, so its writes can wait for the
            store, and fail in an outage.
      - alert: TierkvErasureLate
        expr: >-
          tierkv_namespace_erasure_lag_seconds > on (job, instance) group_left 0.9 *
          tierkv_server_erasure_deadline_seconds
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: >-
            Namespace {{ $labels.namespace_id }} holds deleted data close to its erasure deadline. Look for a
            node that is down and not forgotten.
      - alert: TierkvBackupLate
        # Without --follow, erasure needs a pass in every eighth of its deadline.
        expr: >-
          tierkv_engine_backup_lag_seconds > 120 and tierkv_engine_is_backup_continuous == 1 or
          tierkv_engine_backup_lag_seconds > tierkv_server_erasure_deadline_seconds / 8
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            The backup lacks the writes of {{ $value | humanizeDuration }}. Check `tierkv backup`.
      - alert: TierkvBackupFailing
        expr: tierkv_engine_is_backup_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} cannot write to the backup's bucket, so its deletes get INDETERMINATE.
      - alert: TierkvReplicaMismatch
        expr: increase(tierkv_engine_replica_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            A replica on {{ $labels.instance }} differed from its owner, so it may have given wrong answers.
      - alert: TierkvReplicasUnstable
        expr: >-
          increase(tierkv_engine_replica_resets_total[5m]) + increase(tierkv_engine_feed_overflows_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            Replicas on or of {{ $labels.instance }} are discarded repeatedly, so reads would wait in a failover.
      - alert: TierkvUpgradePending
        expr: count by (job) (tierkv_namespace_is_upgrade_pending == 1)
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} namespaces have an earlier format, without erase blocks or replica reads. Run `tierkv upgrade`.
      - alert: TierkvClocksDisagree
        expr: tierkv_engine_clock_dispute_seconds > 0 unless tierkv_server_is_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.instance }} cannot validate the time, so commands that depend on a TTL can fail. Check the
            clocks of the nodes and of the store.
      - alert: TierkvNamespaceClockInFuture
        expr: tierkv_namespace_clock_lead_seconds > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            The clock of namespace {{ $labels.namespace_id }} is in the future. See `tierkv repair --reset-clock`.
      - alert: TierkvStoreFailing
        expr: >-
          rate(tierkv_store_failed_requests_total[5m]) + rate(tierkv_store_timeouts_total[5m]) +
          rate(tierkv_store_denied_requests_total[5m]) > 0.05 * (rate(tierkv_store_gets_total[5m]) +
          rate(tierkv_store_heads_total[5m]) + rate(tierkv_store_puts_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: >-
            Over 5% of the object-store requests of {{ $labels.instance }} fail. Do not restart the node, which
            would lose its queued writes.
      - alert: TierkvWriteQueueFilling
        expr: >-
          tierkv_engine_queue_bytes > 0.5 * tierkv_engine_queue_limit_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            The write queue of {{ $labels.instance }} is over half full. At its limit, writes get OOM.
      - alert: TierkvRequestsFailing
        expr: >-
          sum by (job, instance)
          (rate(tierkv_server_errors_total{code=~"TRYAGAIN|UNAVAILABLE|OOM|INDETERMINATE"}[5m])) > 0.001 * sum
          by (job, instance) (rate(tierkv_server_commands_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: >-
            Over 0.1% of the commands on {{ $labels.instance }} fail.
      - alert: TierkvReadsWaitForStore
        expr: >-
          tierkv_tiers_recent_read_ratio{tier="store"} > 0.00025
          and on (job, instance) tierkv_tiers_recent_reads > 10000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            So many reads on {{ $labels.instance }} wait for the store that they set the p99 of a fetch of 40 rows.
      - alert: TierkvHotSetNearSsdSize
        expr: avg_over_time(tierkv_tiers_hot_set_ratio[10m]) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            Hot rows take over 80% of the SSD cache on {{ $labels.instance }}.
      - alert: TierkvCachedReadsSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, instance, le)
          (rate(tierkv_command_duration_seconds_bucket{tier="ram"}[5m]))) > 0.005
          unless on (job, instance) ALERTS{alertname=~"TierkvReadsWaitFor.*|TierkvNodeDegraded"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            The p99 latency of cached reads on {{ $labels.instance }} is above 5 ms, and no other alert gives
            the cause.
      - alert: TierkvReadsConfirmedByStore
        expr: >-
          rate(tierkv_cluster_store_confirmations_total[5m]) > 5 and tierkv_cluster_confirmation_hedges_total
          > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} does not hear its witnesses, so its reads wait for the object store. Check
            the UDP peer port.
      - alert: TierkvStoreThrottling
        expr: >-
          rate(tierkv_store_throttled_requests_total[2m]) > 1 or
          avg_over_time(tierkv_engine_is_commit_throttled[2m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            The object store throttles {{ $labels.instance }}. It slows down by itself, so do not restart it.
      - alert: TierkvCompactionBehind
        expr: >-
          tierkv_namespace_compaction_debt > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            Compaction of namespace {{ $labels.namespace_id }} is behind, and its writes are delayed.
      - alert: TierkvRepeatedFailovers
        expr: >-
          sum by (job) (increase(tierkv_cluster_failovers_total[30m])) > 20
        labels: {severity: warning}
        annotations:
          summary: >-
            Over 20 namespaces failed over in 30 minutes.
      - alert: TierkvCacheDiskFailing
        expr: >-
          increase(tierkv_disk_cache_errors_total[15m]) +
          increase(tierkv_disk_cache_checksum_failures_total[15m]) > 10
        labels: {severity: warning}
        annotations:
          summary: >-
            The cache disk of {{ $labels.instance }} returns errors. Reads stay correct but go to the object
            store.
      - alert: TierkvCacheDiskSlow
        expr: >-
          avg_over_time(tierkv_disk_cache_is_slow[10m]) > 0.2
        labels: {severity: warning}
        annotations:
          summary: >-
            The cache disk of {{ $labels.instance }} is slow. Reads go to the object store, or new rows are
            not cached.
      - alert: TierkvNodeSlow
        expr: tierkv_cluster_is_slow == 1
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} is much slower than its neighbors, and has handed over its
            namespaces. `tierkv status` or its log names the cause.
      - alert: TierkvNodeDegraded
        expr: >-
          avg_over_time(tierkv_cluster_stall_ratio[2m]) > 0.1 or
          avg_over_time(tierkv_cluster_packet_loss_ratio[2m]) > 0.01 or
          avg_over_time(tierkv_cluster_round_trip_seconds[2m]) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} stalls, loses packets or has a slow network. `tierkv status` says which.
      - alert: TierkvNodeNotReady
        expr: >-
          tierkv_server_is_ready == 0 unless tierkv_cluster_is_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} runs but may own no namespace. `tierkv status` shows its state.
      - alert: TierkvHotSlot
        expr: >-
          tierkv_recent_hot_slot_ratio > 0.3 and on (job, instance)
          sum by (job, instance) (rate(tierkv_server_commands_total[2m])) > 5000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            Slot {{ $labels.slot }} gets {{ $value | humanizePercentage }} of the commands on {{ $labels.instance }}.
      - alert: TierkvReadsWaitForCommits
        expr: >-
          rate(tierkv_read_behind_commit_seconds_count[5m]) > on (job, instance) 0.01 *
          sum by (job, instance) (rate(tierkv_server_commands_total{tier=~"ram|miss"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            Over 1% of the reads on {{ $labels.instance }} wait for a write on their connection. Use a second
            client for writes.
      - alert: TierkvReloadFailed
        expr: >-
          tierkv_reload_has_failed == 1
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} keeps its old settings, users and certificates. Its log names the invalid file.
      - alert: TierkvConnectionsNearLimit
        expr: >-
          tierkv_server_connections > 0.9 * tierkv_server_connection_limit
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} is close to --max-connections.
      - alert: TierkvClientsAbandonWrites
        expr: >-
          increase(tierkv_server_abandoned_write_connections_total[10m]) > 10
        labels: {severity: warning}
        annotations:
          summary: >-
            Clients of {{ $labels.instance }} close connections with unanswered
            writes, so their retries can apply twice. The node's log names them.
            Use client timeouts of 5 s or more, or ONCE.
      - alert: TierkvAuditLinesLost
        expr: >-
          increase(tierkv_audit_lost_lines_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            The audit log of {{ $labels.instance }} lacks lines, because its file is unwritable, slow or too large.
      - alert: TierkvRefusalFlood
        expr: >-
          increase(tierkv_audit_suppressed_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} refuses so many commands or logins that its audit log only counts them.
      - alert: TierkvAuthenticationFailures
        expr: >-
          rate(tierkv_server_authentication_failures_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} receives over one wrong password per second.
      - alert: TierkvTlsHandshakesFailing
        expr: >-
          rate(tierkv_server_tls_handshake_failures_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            Over one TLS handshake per second fails on {{ $labels.instance }}. Its certificate may have expired.
