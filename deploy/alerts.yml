# Prometheus alerts for one Upwell cluster. docs/operations.md says what to do about each failure.
groups:
  - name: upwell
    rules:
      - alert: UpwellShardsUnavailable
        expr: max(upwell_cluster_shards_with_no_copy) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No node serves {{ $value }} shards"}

      - alert: UpwellShardsAtRisk
        expr: max(upwell_cluster_shards_with_one_copy) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards have one serving copy"}

      - alert: UpwellNoCommitter
        expr: absent(upwell_cluster_shards)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node commits writes; check etcd"}

      - alert: UpwellNodeDown
        expr: up{job="upwell"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: UpwellNodeReportsProblem
        expr: upwell_problems > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has a problem; `upwell status` names it"}

      - alert: UpwellArchiveBehind
        expr: upwell_backlog_bytes > 0.2 * upwell_disk_cap_bytes
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Unarchived writes are filling the disk of {{ $labels.instance }}"}

      - alert: UpwellDamagedBlocks
        expr: increase(upwell_damaged_blocks_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} read blocks that failed their checksum"}

      - alert: UpwellForecastLate
        # Set the range to the longest that may pass between two steps.
        expr: max by (forecast) (changes(upwell_latest_step[10m])) == 0 and on (forecast) upwell_latest_step offset 10m
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.forecast }} has published no step for 10 minutes"}

      - alert: UpwellReadersWait
        expr: >
          sum(rate(upwell_reads_ready_total[10m])) / sum(rate(upwell_reads_total[10m])) < 0.8
          and sum(rate(upwell_reads_total[10m])) > 10
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of reads find their data in memory"}
