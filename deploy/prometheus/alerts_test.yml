# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a late or unreachable backup alerts, unless it is not continuous
    interval: 1m
    input_series:
      - series: tierkv_engine_backup_lag_seconds{job="tierkv", instance="unhealthy"}
        values: 0+60x30
      - series: tierkv_engine_is_backup_continuous{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_engine_is_backup_failing{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_engine_backup_lag_seconds{job="tierkv", instance="healthy"}
        values: 0+60x30
      - series: tierkv_engine_is_backup_continuous{job="tierkv", instance="healthy"}
        values: 0x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TierkvBackupLate", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvBackupFailing", instance="unhealthy"}', value: 1}
  - name: abandoned writes alert only if they recur
    interval: 1m
    input_series:
      - series: tierkv_server_abandoned_write_connections_total{job="tierkv", instance="unhealthy"}
        values: 0+5x30
      - series: tierkv_server_abandoned_write_connections_total{job="tierkv", instance="healthy"}
        values: 0x15 1x15
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvClientsAbandonWrites", instance="unhealthy"}', value: 1}
  - name: a slow cache disk alerts only if it stays slow
    interval: 1m
    input_series:
      - series: tierkv_disk_cache_is_slow{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_disk_cache_is_slow{job="tierkv", instance="healthy"}
        values: 0x17 1 0x12
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvCacheDiskSlow", instance="unhealthy"}', value: 1}
  - name: an incomplete block filter alerts only if it stays incomplete
    interval: 1m
    input_series:
      - series: tierkv_namespace_is_block_filter_incomplete{job="tierkv", instance="unhealthy", namespace_id="3"}
        values: 1x30
      - series: tierkv_namespace_is_block_filter_incomplete{job="tierkv", instance="healthy", namespace_id="3"}
        values: 0x17 1x3 0x8
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvBlockFilterIncomplete", instance="unhealthy"}', value: 1}
  - name: alerts fire only for the unhealthy node
    interval: 1m
    input_series:
      - series: tierkv_engine_queue_bytes{job="tierkv", instance="unhealthy"}
        values: 600x30
      - series: tierkv_engine_queue_bytes{job="tierkv", instance="healthy"}
        values: 10x30
      - series: tierkv_engine_queue_limit_bytes{job="tierkv", instance="unhealthy"}
        values: 1000x30
      - series: tierkv_engine_queue_limit_bytes{job="tierkv", instance="healthy"}
        values: 1000x30
      - series: tierkv_namespace_suspected_objects{job="tierkv", instance="unhealthy", namespace_id="3"}
        values: 1x30
      - series: tierkv_namespace_suspected_objects{job="tierkv", instance="healthy", namespace_id="3"}
        values: 0x18 1 1 0x10
      - series: tierkv_namespace_erasure_lag_seconds{job="tierkv", instance="unhealthy", namespace_id="3"}
        values: 95x30
      - series: tierkv_namespace_erasure_lag_seconds{job="tierkv", instance="healthy", namespace_id="3"}
        values: 50x30
      - series: tierkv_engine_clock_dispute_seconds{job="tierkv", instance="unhealthy"}
        values: 10x30
      - series: tierkv_engine_clock_dispute_seconds{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_namespace_clock_lead_seconds{job="tierkv", instance="unhealthy", namespace_id="3"}
        values: 10x30
      - series: tierkv_namespace_clock_lead_seconds{job="tierkv", instance="healthy", namespace_id="3"}
        values: 0x30
      - series: tierkv_server_erasure_deadline_seconds{job="tierkv", instance="unhealthy"}
        values: 100x30
      - series: tierkv_server_erasure_deadline_seconds{job="tierkv", instance="healthy"}
        values: 100x30
      - series: tierkv_tiers_recent_read_ratio{job="tierkv", instance="unhealthy", tier="store"}
        values: 0.01x30
      - series: tierkv_tiers_recent_read_ratio{job="tierkv", instance="healthy", tier="store"}
        values: 0.0001x30
      - series: tierkv_tiers_recent_reads{job="tierkv", instance="unhealthy"}
        values: 60000x30
      - series: tierkv_tiers_recent_reads{job="tierkv", instance="healthy"}
        values: 60000x30
      - series: tierkv_tiers_hot_set_ratio{job="tierkv", instance="unhealthy"}
        values: 0.9x30
      - series: tierkv_tiers_hot_set_ratio{job="tierkv", instance="healthy"}
        values: 0.6x30
      - series: tierkv_server_errors_total{job="tierkv", instance="unhealthy", code="OOM"}
        values: 0+600x30
      - series: tierkv_server_errors_total{job="tierkv", instance="healthy", code="OOM"}
        values: 0x30
      - series: tierkv_server_errors_total{job="tierkv", instance="unhealthy", code="MOVED"}
        values: 0x30
      - series: tierkv_server_errors_total{job="tierkv", instance="healthy", code="MOVED"}
        values: 0+600x30
      - series: tierkv_server_commands_total{job="tierkv", instance="unhealthy", tier="ram"}
        values: 0+60000x30
      - series: tierkv_server_commands_total{job="tierkv", instance="healthy", tier="ram"}
        values: 0+60000x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvClocksDisagree", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvNamespaceClockInFuture", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvErasureLate", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvReadsWaitForStore", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvHotSetNearSsdSize", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvObjectUnreadable", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvRequestsFailing", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvWriteQueueFilling", instance="unhealthy"}', value: 1}
  - name: a move, one stall, a restart and brief throttling raise no alert
    interval: 1m
    input_series:
      - series: tierkv_cluster_is_isolated{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_cluster_is_isolated{job="tierkv", instance="healthy"}
        values: 0x19 1 0x10
      - series: tierkv_cluster_unserved_namespaces{job="tierkv", instance="unhealthy"}
        values: 2x30
      - series: tierkv_cluster_unserved_namespaces{job="tierkv", instance="healthy"}
        values: 0x19 2 0x10
      - series: tierkv_cluster_stall_ratio{job="tierkv", instance="unhealthy"}
        values: 0.6x30
      - series: tierkv_cluster_stall_ratio{job="tierkv", instance="healthy"}
        values: 0x19 1 0x10
      - series: tierkv_server_is_ready{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: tierkv_server_is_ready{job="tierkv", instance="healthy"}
        values: 1x17 0 0 0 1x10
      - series: tierkv_engine_is_commit_throttled{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_engine_is_commit_throttled{job="tierkv", instance="healthy"}
        values: 0x19 1 0x10
      - series: tierkv_reload_has_failed{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_reload_has_failed{job="tierkv", instance="healthy"}
        values: 1x10 0x20
    promql_expr_test:
      - expr: count by (alertname, instance, slot) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvNodeIsolated", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvNamespacesUnserved", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvNodeDegraded", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvNodeNotReady", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvStoreThrottling", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvReloadFailed", instance="unhealthy"}', value: 1}
  - name: a hot slot and reads behind commits alert only on a node with traffic
    interval: 1m
    input_series:
      - series: tierkv_recent_hot_slot_ratio{job="tierkv", instance="unhealthy", slot="7"}
        values: 0.9x30
      - series: tierkv_recent_hot_slot_ratio{job="tierkv", instance="healthy", slot="7"}
        values: 0.9x30
      - series: tierkv_server_commands_total{job="tierkv", instance="unhealthy", tier="ram"}
        values: 0+600000x30
      - series: tierkv_server_commands_total{job="tierkv", instance="healthy", tier="ram"}
        values: 0+60x30
      - series: tierkv_read_behind_commit_seconds_count{job="tierkv", instance="unhealthy"}
        values: 0+12000x30
      - series: tierkv_read_behind_commit_seconds_count{job="tierkv", instance="healthy"}
        values: 0+30x30
    promql_expr_test:
      - expr: count by (alertname, instance, slot) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvHotSlot", instance="unhealthy", slot="7"}', value: 1}
          - {labels: '{alertname="TierkvReadsWaitForCommits", instance="unhealthy"}', value: 1}
  - name: slow cached reads alert only without a known cause
    interval: 1m
    input_series:
      - series: tierkv_command_duration_seconds_bucket{job="tierkv", instance="unhealthy", tier="ram", le="0.05"}
        values: 0x30
      - series: tierkv_command_duration_seconds_bucket{job="tierkv", instance="stalled", tier="ram", le="0.05"}
        values: 0x30
      - series: tierkv_command_duration_seconds_bucket{job="tierkv", instance="unhealthy", tier="ram", le="+Inf"}
        values: 0+60x30
      - series: tierkv_command_duration_seconds_bucket{job="tierkv", instance="stalled", tier="ram", le="+Inf"}
        values: 0+60x30
      - series: tierkv_cluster_stall_ratio{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: tierkv_cluster_stall_ratio{job="tierkv", instance="stalled"}
        values: 0.6x30
    promql_expr_test:
      - expr: count by (alertname, instance, slot) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvCachedReadsSlow", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvNodeDegraded", instance="stalled"}', value: 1}
  - name: gaps in the audit log alert
    interval: 1m
    input_series:
      - series: tierkv_audit_lost_lines_total{job="tierkv", instance="unhealthy"}
        values: 0x10 1x20
      - series: tierkv_audit_lost_lines_total{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_audit_suppressed_lines_total{job="tierkv", instance="unhealthy"}
        values: 0+100x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvAuditLinesLost", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvRefusalFlood", instance="unhealthy"}', value: 1}
  - name: a backup without --follow alerts before it delays erasure
    interval: 1m
    input_series:
      - series: tierkv_engine_backup_lag_seconds{job="tierkv", instance="unhealthy"}
        values: 160000x30
      - series: tierkv_engine_backup_lag_seconds{job="tierkv", instance="healthy"}
        values: 86400x30
      - series: tierkv_server_erasure_deadline_seconds{job="tierkv", instance="unhealthy"}
        values: 1209600x30
      - series: tierkv_server_erasure_deadline_seconds{job="tierkv", instance="healthy"}
        values: 1209600x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvBackupLate", instance="unhealthy"}', value: 1}
  - name: one replica mismatch alerts, and only recurring resets do
    interval: 1m
    input_series:
      - series: tierkv_engine_replica_mismatches_total{job="tierkv", instance="unhealthy"}
        values: 0x5 1x25
      - series: tierkv_engine_replica_mismatches_total{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_engine_replica_resets_total{job="tierkv", instance="unhealthy"}
        values: 0+1x30
      - series: tierkv_engine_replica_resets_total{job="tierkv", instance="healthy"}
        values: 0x15 8x15
      - series: tierkv_engine_feed_overflows_total{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: tierkv_engine_feed_overflows_total{job="tierkv", instance="healthy"}
        values: 0x15 8x15
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvReplicaMismatch", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvReplicasUnstable", instance="unhealthy"}', value: 1}
  - name: an earlier format alerts after a day, although its namespace moves
    interval: 5m
    input_series:
      - series: tierkv_namespace_is_upgrade_pending{job="tierkv", instance="first", namespace_id="3"}
        values: 1x150 stale
      - series: tierkv_namespace_is_upgrade_pending{job="tierkv", instance="second", namespace_id="3"}
        values: _x150 1x150
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="TierkvUpgradePending"}', value: 1}
  - name: damage and wrong replies of the store alert
    interval: 1m
    input_series:
      - series: tierkv_cluster_rollbacks_refused_total{job="tierkv", instance="unhealthy"}
        values: 0x15 1x15
      - series: tierkv_cluster_rollbacks_refused_total{job="tierkv", instance="healthy"}
        values: 1x30
      - series: tierkv_namespace_damaged_ranges{job="tierkv", instance="unhealthy", namespace_id="3"}
        values: 1x30
      - series: tierkv_namespace_damaged_ranges{job="tierkv", instance="healthy", namespace_id="3"}
        values: 0x30
      - series: tierkv_store_has_harmful_lifecycle_rule{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_store_has_harmful_lifecycle_rule{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_tree_recovered_objects_total{job="tierkv", instance="unhealthy"}
        values: 0x15 1x15
      - series: tierkv_tree_recovered_objects_total{job="tierkv", instance="healthy"}
        values: 1x30
      - series: tierkv_tree_rejected_outputs_total{job="tierkv", instance="unhealthy"}
        values: 0x15 1x15
      - series: tierkv_tree_rejected_outputs_total{job="tierkv", instance="healthy"}
        values: 1x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvRollbackRefused", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvDataDamaged", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvHarmfulLifecycleRule", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvStoreWrongReplies", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvOutputRejected", instance="unhealthy"}', value: 1}
  - name: store errors alert above 5% of the requests
    interval: 1m
    input_series:
      - series: tierkv_store_failed_requests_total{job="tierkv", instance="unhealthy"}
        values: 0+60x30
      - series: tierkv_store_failed_requests_total{job="tierkv", instance="healthy"}
        values: 0+40x30
      - series: tierkv_store_timeouts_total{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: tierkv_store_timeouts_total{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_store_denied_requests_total{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: tierkv_store_denied_requests_total{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_store_heads_total{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: tierkv_store_heads_total{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_store_puts_total{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: tierkv_store_puts_total{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_store_gets_total{job="tierkv", instance="unhealthy"}
        values: 0+1000x30
      - series: tierkv_store_gets_total{job="tierkv", instance="healthy"}
        values: 0+1000x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvStoreFailing", instance="unhealthy"}', value: 1}
  - name: faults of a node alert unless they are brief
    interval: 1m
    input_series:
      - series: up{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: up{job="tierkv", instance="healthy"}
        values: 1x18 0 1x10
      - series: tierkv_cluster_blocked_namespaces{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_cluster_blocked_namespaces{job="tierkv", instance="healthy"}
        values: 0x19 1 0x9
      - series: tierkv_cluster_is_slow{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_cluster_is_slow{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_namespace_compaction_debt{job="tierkv", instance="unhealthy", namespace_id="3"}
        values: 0.6x30
      - series: tierkv_namespace_compaction_debt{job="tierkv", instance="healthy", namespace_id="3"}
        values: 0x15 0.6x15
      - series: tierkv_disk_cache_errors_total{job="tierkv", instance="unhealthy"}
        values: 0+1x30
      - series: tierkv_disk_cache_errors_total{job="tierkv", instance="healthy"}
        values: 0x15 5x15
      - series: tierkv_disk_cache_checksum_failures_total{job="tierkv", instance="unhealthy"}
        values: 0x30
      - series: tierkv_disk_cache_checksum_failures_total{job="tierkv", instance="healthy"}
        values: 0x30
      - series: tierkv_cluster_store_confirmations_total{job="tierkv", instance="unhealthy"}
        values: 0+600x30
      - series: tierkv_cluster_store_confirmations_total{job="tierkv", instance="healthy"}
        values: 0+60x30
      - series: tierkv_cluster_confirmation_hedges_total{job="tierkv", instance="unhealthy"}
        values: 1x30
      - series: tierkv_cluster_confirmation_hedges_total{job="tierkv", instance="healthy"}
        values: 1x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvNodeDown", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvNamespacesBlocked", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvNodeSlow", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvCompactionBehind", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvCacheDiskFailing", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvReadsConfirmedByStore", instance="unhealthy"}', value: 1}
  - name: failovers of all nodes add up
    interval: 1m
    input_series:
      - series: tierkv_cluster_failovers_total{job="tierkv", instance="first"}
        values: 0x15 12x15
      - series: tierkv_cluster_failovers_total{job="tierkv", instance="second"}
        values: 0x15 12x15
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvRepeatedFailovers"}', value: 1}
  - name: failing connections alert above their thresholds
    interval: 1m
    input_series:
      - series: tierkv_server_connections{job="tierkv", instance="unhealthy"}
        values: 95x30
      - series: tierkv_server_connections{job="tierkv", instance="healthy"}
        values: 85x30
      - series: tierkv_server_connection_limit{job="tierkv", instance="unhealthy"}
        values: 100x30
      - series: tierkv_server_connection_limit{job="tierkv", instance="healthy"}
        values: 100x30
      - series: tierkv_server_authentication_failures_total{job="tierkv", instance="unhealthy"}
        values: 0+120x30
      - series: tierkv_server_authentication_failures_total{job="tierkv", instance="healthy"}
        values: 0+30x30
      - series: tierkv_server_tls_handshake_failures_total{job="tierkv", instance="unhealthy"}
        values: 0+120x30
      - series: tierkv_server_tls_handshake_failures_total{job="tierkv", instance="healthy"}
        values: 0+30x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TierkvConnectionsNearLimit", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvAuthenticationFailures", instance="unhealthy"}', value: 1}
          - {labels: '{alertname="TierkvTlsHandshakesFailing", instance="unhealthy"}', value: 1}
