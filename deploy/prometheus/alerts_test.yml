# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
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
