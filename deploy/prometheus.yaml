# Scrapes the cluster that `tideq dev` starts. First run: tideq metrics-token > metrics-token
# For a cluster with TLS, use https below, and add to each job and each url:
#   tls_config: {ca_file: ca.pem}
# and to each job:
#   scheme: https
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: tideq
    # Any node lists them all, so one that joins is scraped unaided. Name the load balancer alone
    # if there is one: Prometheus keeps the last list of a node that is gone for good.
    http_sd_configs: &nodes
      - url: http://127.0.0.1:9324/metrics/targets
        refresh_interval: 15s
        authorization: &token {type: Bearer, credentials_file: metrics-token}
      - url: http://127.0.0.1:9325/metrics/targets
        refresh_interval: 15s
        authorization: *token
      - url: http://127.0.0.1:9326/metrics/targets
        refresh_interval: 15s
        authorization: *token
  - job_name: tideq-queues
    scrape_interval: 60s
    metrics_path: /metrics/queues
    authorization: *token
    http_sd_configs: *nodes
  - job_name: tideq-tenants
    scrape_interval: 60s
    metrics_path: /metrics/tenants
    authorization: *token
    http_sd_configs: *nodes
