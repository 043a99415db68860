# Run with `promtool test rules deploy/alerts_test.yml`.
rule_files: [alerts.yml]

tests:
  - name: a sound cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="upwell",instance="n1"}', values: 1+0x60}
      - {series: 'upwell_cluster_shards{instance="n1"}', values: 24+0x60}
      - {series: 'upwell_cluster_shards_with_no_copy{instance="n1"}', values: 0+0x60}
      - {series: 'upwell_cluster_shards_with_one_copy{instance="n1"}', values: 0 3 0+0x58}
      - {series: 'upwell_problems{instance="n1"}', values: 0 1 0+0x58}
      - {series: 'upwell_backlog_bytes{instance="n1"}', values: 10+0x60}
      - {series: 'upwell_disk_cap_bytes{instance="n1"}', values: 100+0x60}
      - {series: 'upwell_damaged_blocks_total{instance="n1"}', values: 0+0x60}
      - {series: 'upwell_reads_total{instance="n1"}', values: 0+1000x60}
      - {series: 'upwell_reads_ready_total{instance="n1"}', values: 0+900x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 1h, exp_samples: []}

  - name: each trouble raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="upwell",instance="n1"}', values: 0+0x60}
      - {series: 'upwell_cluster_shards_with_no_copy{instance="n2"}', values: 2+0x60}
      - {series: 'upwell_cluster_shards_with_one_copy{instance="n2"}', values: 3+0x60}
      - {series: 'upwell_problems{instance="n2"}', values: 1+0x60}
      - {series: 'upwell_backlog_bytes{instance="n2"}', values: 30+0x60}
      - {series: 'upwell_disk_cap_bytes{instance="n2"}', values: 100+0x60}
      - {series: 'upwell_damaged_blocks_total{instance="n2"}', values: 0+0x30 1+0x29}
      - {series: 'upwell_reads_total{instance="n2"}', values: 0+1000x60}
      - {series: 'upwell_reads_ready_total{instance="n2"}', values: 0+500x60}
    promql_expr_test:
      - expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))'
        eval_time: 1h
        exp_samples: [{labels: "{}", value: 8}]
    alert_rule_test:
      - alertname: UpwellReadersWait
        eval_time: 1h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Only 50% of reads find their data in memory"}
