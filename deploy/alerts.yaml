# Example Prometheus alert rules, for a scrape job named "throng" and the default 10 s epoch.
groups:
  - name: throng-promises
    interval: 5s
    rules:
      - record: throng:shedding
        expr: count(throng_admitted < 1 and on(instance) throng_ledger_leader == 1)
      - record: throng:source_failing
        # Settling ends by itself, and a source that declares nothing may be meant to.
        expr: >
          max by (source)
          (throng_source_failing{rule!~"settling|undeclared"} and on(instance) throng_ledger_leader == 1)
      - record: throng:coverage_low
        # A gap gives 0, and other alerts are for those. Unknown gives NaN, which differs from itself.
        expr: >
          count((0 < throng_coverage < 0.99 or throng_coverage != throng_coverage)
          and on(instance) throng_ledger_leader == 1)
      - alert: ThrongNoLeader
        expr: absent(throng_ledger_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The ledger has no leader, so no epoch is sealed.
      - alert: ThrongNoGateway
        expr: absent(throng_gateway_storage_answering and on(instance) throng_ready == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No gateway is ready, so partners get no answers.
      - alert: ThrongSealingLate
        expr: min(throng_seal_lag_seconds) > 4
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Epochs are sealed too late for reports to be countable within 15 s.
      - alert: ThrongCountsStale
        expr: time() - throng_gateway_newest_end_timestamp_seconds > 30
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no recent epoch."
      - alert: ThrongFeedsSilent
        # Two empty epochs are decided at most 32 s after the last report. Add the intervals of
        # scraping and of this group, and it fires within a minute.
        expr: max(throng_no_reports_seconds and on(instance) throng_ledger_leader == 1) >= 20
        labels: {severity: page}
        annotations:
          summary: No report arrives. Check the feeds and their certificates.
      - alert: ThrongNoReports
        # Also if reports arrive and none is counted, or a new cluster has never been fed.
        expr: absent(sum(rate(throng_verdicts_total{verdict="counted"}[2m])) > 0)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No report is being counted.
      - alert: ThrongReportsLost
        expr: >
          sum(rate(throng_reports_received_total{receipt="overloaded"}[5m]))
          / sum(rate(throng_reports_received_total[5m])) > 0.005
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Proxies have no room for more than 0.5% of reports.
      - alert: ThrongReportsLate
        # Feeds refuse most of these themselves, so the proxies never receive them.
        expr: >
          sum(rate(throng_late_reports_total{outcome="refused"}[5m]))
          > 0.005 * (sum(rate(throng_reports_received_total[5m])) or vector(0))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: More than 0.5% of reports are too old to count. Check the feeds' delay and clocks, or raise carry.
      # The next three fire while a fault is recent, and has taken up a minute of the last five.
      # A "for" would start again at each good moment, each new rule and each new leader.
      - alert: ThrongShedding
        expr: count_over_time(throng:shedding[5m]) > 12 and present_over_time(throng:shedding[45s])
        labels: {severity: page}
        annotations:
          summary: The proxies take only some of the phones. Add proxies, or memory.
      - alert: ThrongSourceIncomplete
        expr: >
          count_over_time(throng:source_failing[5m]) > 12
          and present_over_time(throng:source_failing[45s])
        labels: {severity: page}
        annotations:
          summary: >-
            Source {{ $labels.source }} is not complete.
            {{ with printf "last_over_time(throng_source_failing{source=%q,rule!~'settling|undeclared'}[1m])" $labels.source | query }}
            {{- . | first | label "rule" }}: {{ . | first | label "remedy" }}{{ end }}
      - alert: ThrongCoverageLow
        expr: >
          count_over_time(throng:coverage_low[5m]) > 12
          and present_over_time(throng:coverage_low[45s])
        labels: {severity: page}
        annotations:
          summary: "Counts are short, or may be; 'throng source list' says why."
      - alert: ThrongCountsFailing
        expr: >
          sum(rate(throng_gateway_requests_total{status=~"5.."}[5m]))
          / sum(rate(throng_gateway_requests_total[5m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: More than 1% of partners' requests fail.
      - alert: ThrongBlocksShortOfCopies
        expr: throng_storage_blocks_short > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} can't get blocks that it should hold."
      - alert: ThrongContradiction
        expr: increase(throng_storage_contradictions_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} was sent something that contradicts what was published."

  - name: throng-nodes
    rules:
      - alert: ThrongNodeDown
        expr: up{job="throng"} == 0 or throng_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready; 'throng status' says why."
      - alert: ThrongNodeUnwell
        expr: throng_problems > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a problem; 'throng status' says what."
      - alert: ThrongDiskFailed
        expr: throng_storage_disk_failed > 0 or increase(throng_storage_damaged_files_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }}'s disk fails writes or damages files."
      - alert: ThrongDiskFilling
        expr: predict_linear(throng_storage_disk_free_bytes[1d], 7 * 86400) < 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }}'s disk will be full within a week."
      - alert: ThrongClockSkew
        expr: abs(throng_clock_skew_seconds) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }}'s clock is more than a second from the cluster's."
      - alert: ThrongCertificateExpiring
        expr: throng_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }}'s certificate, or a client's, expires within 30 days."
      - alert: ThrongAuditLogIncomplete
        expr: increase(throng_gateway_audit_dropped_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} can't write its audit log."
