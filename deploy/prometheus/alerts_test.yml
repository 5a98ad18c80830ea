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
