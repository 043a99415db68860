# Scrapes Upwell's nodes. The files come from credentials/reader.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: upwell
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: reader/ca.pem
      server_name: node.upwell.invalid # The name in every node's certificate.
    authorization:
      credentials_file: reader/token
    static_configs: # A machine's further nodes are on 8401, 8402 and so on.
      - targets: ["n1:8400", "n2:8400", "n3:8400"]
