# Scrapes Upwell's nodes. The files come from credentials/reader.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: upwell
    scrape_interval: 15s
    scheme: https
    tls_config: &tls
      ca_file: reader/ca.pem
      server_name: node.upwell.invalid # The name in every node's certificate.
    authorization: &token
      credentials_file: reader/token
    http_sd_configs: # Any node lists them all. Prometheus keeps the last list while it is down.
      - url: https://n1:8400/targets
        tls_config: *tls
        authorization: *token

  - job_name: upwell-forecast # One such job for each array or group that should keep growing.
    scheme: https
    tls_config: *tls
    authorization: *token
    metrics_path: /metrics/steps/forecast/latest
    static_configs:
      - targets: [n1:8400, n2:8400]
        labels: {forecast: forecast/latest}
