# An example of Prometheus's configuration. The token comes from `qgraph certs token prometheus --monitor`.
rule_files: [alerts.yaml]

scrape_configs:
  - job_name: qgraph
    scrape_interval: 15s
    scheme: https
    tls_config: { ca_file: /etc/prometheus/qgraph-ca.pem }
    authorization: { credentials_file: /etc/prometheus/qgraph-token }
    static_configs:
      - targets: [s1.example.com:7401, s2.example.com:7401, s3.example.com:7401, s4.example.com:7401, s5.example.com:7401]
