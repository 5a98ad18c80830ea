# Replace the addresses, and add your Alertmanager. See docs/reference/monitoring.md.
global:
  # Some rules average over 2 minutes, which the default of 1m samples too rarely.
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # The rules depend on this name.
  - job_name: tierkv
    static_configs:
      - targets: ["10.0.0.11:9000", "10.0.0.12:9000", "10.0.0.13:9000"]
