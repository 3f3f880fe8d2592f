# Scrapes the cluster that `tideq dev` starts. For one with TLS, add to both jobs:
#   scheme: https
#   tls_config: {ca_file: ca.pem}
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: tideq
    static_configs: &nodes
      - targets: ["127.0.0.1:9324", "127.0.0.1:9325", "127.0.0.1:9326"]
  - job_name: tideq-queues
    scrape_interval: 60s
    metrics_path: /metrics/queues
    # tideq metrics-token > metrics-token
    authorization: {credentials_file: metrics-token}
    static_configs: *nodes
