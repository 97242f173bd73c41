# Tests of the alert rules:  promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 5s
tests:
  # The last report comes at 60 s, as an epoch begins. The second empty epoch is decided at 92 s,
  # just after a scrape.
  - name: stopped feeds page within a minute, and one empty epoch does not
    interval: 15s
    input_series:
      - {series: 'throng_ledger_leader{instance="p1"}', values: 1x8}
      - {series: 'throng_no_reports_seconds{instance="p1"}', values: 0 10 0 0 0 0 10 30 40}
      - {series: 'throng_ledger_leader{instance="cut-off"}', values: 0x8}
      - {series: 'throng_no_reports_seconds{instance="cut-off"}', values: 90x8}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="ThrongFeedsSilent"}[2m])', eval_time: 100s, exp_samples: []}
      - expr: count(ALERTS{alertname="ThrongFeedsSilent", alertstate="firing", severity="page"})
        eval_time: 110s
        exp_samples: [{labels: '{}', value: 1}]

  - name: a working cluster pages nobody, and one that has lost its feeds does
    interval: 1m
    input_series:
      - {series: 'throng_ledger_leader{instance="p1"}', values: 1x20}
      - {series: 'throng_ledger_leader{instance="p2"}', values: 0x20}
      - {series: 'throng_verdicts_total{instance="p1", verdict="counted"}', values: 0+900x10 9000x9}
      - {series: 'throng_gateway_storage_answering{instance="g1"}', values: 4x20}
      - {series: 'throng_ready{instance="g1"}', values: 1x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ThrongNoReports"}', value: 1}

  - name: a cluster that gives no metrics at all pages
    interval: 1m
    input_series:
      - {series: 'up{job="throng", instance="p1"}', values: 0x5}
      - {series: 'up{job="throng", instance="g1"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="ThrongNoLeader"}', value: 1}
          - {labels: '{alertname="ThrongNoGateway"}', value: 1}

  - name: a ready proxy does not stand in for a gateway
    interval: 1m
    input_series:
      - {series: 'throng_ledger_leader{instance="p1"}', values: 1x5}
      - {series: 'throng_ready{instance="p1"}', values: 1x5}
      - {series: 'throng_gateway_storage_answering{instance="g1"}', values: 1x5}
      - {series: 'throng_ready{instance="g1"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="ThrongNoGateway"}', value: 1}

  - name: a feed that falls silent pages
    interval: 1m
    input_series:
      - {series: 'throng_ledger_leader{instance="p1"}', values: 1x5}
      - {series: 'throng_coverage{instance="p1"}', values: 1 1 0.5x3}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="ThrongCoverageLow"}', eval_time: 1m, exp_samples: []}
      - expr: count(ALERTS{alertname="ThrongCoverageLow", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a source that stays silent pages with its name and the remedy, across a change of leader
    interval: 10s
    input_series:
      - {series: 'throng_ledger_leader{instance="p1"}', values: 1x3 0x8}
      - {series: 'throng_ledger_leader{instance="p2"}', values: 0x3 1x8}
      - {series: 'throng_source_failing{instance="p1", source="west", rule="silent", remedy="Start it."}', values: 1x12}
      - {series: 'throng_source_failing{instance="p2", source="west", rule="silent", remedy="Start it."}', values: 1x12}
      - {series: 'throng_source_failing{instance="p2", source="east", rule="settling", remedy="Wait."}', values: 1x12}
    alert_rule_test:
      - {eval_time: 50s, alertname: ThrongSourceIncomplete, exp_alerts: []}
      - eval_time: 70s
        alertname: ThrongSourceIncomplete
        exp_alerts:
          - exp_labels: {severity: page, source: west, rule: silent, remedy: Start it.}
            exp_annotations: {summary: Source west is not complete (silent). Start it.}

  - name: a coverage that stays unknown pages
    interval: 1m
    input_series:
      - {series: 'throng_ledger_leader{instance="p1"}', values: 1x5}
      - {series: 'throng_coverage{instance="p1"}', values: 1 0 NaN NaN NaN NaN}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="ThrongCoverageLow"}', eval_time: 1m, exp_samples: []}
      - expr: count(ALERTS{alertname="ThrongCoverageLow", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{}', value: 1}]

  - name: reports that are moved page nobody, and those that are refused do
    interval: 1m
    input_series:
      - {series: 'throng_reports_received_total{instance="p1", receipt="held"}', values: 0+1000x20}
      - {series: 'throng_late_reports_total{instance="p1", outcome="moved"}', values: 0+300x20}
      - {series: 'throng_late_reports_total{instance="p2", outcome="refused"}', values: 0+1x10 30+20x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="ThrongReportsLate"}', eval_time: 10m, exp_samples: []}
      - expr: count(ALERTS{alertname="ThrongReportsLate", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a feed whose every report is too old pages, as does shedding
    interval: 1m
    input_series:
      - {series: 'throng_late_reports_total{instance="p1", outcome="refused"}', values: 0+50x10}
      - {series: 'throng_ledger_leader{instance="p1"}', values: 1x10}
      - {series: 'throng_admitted{instance="p1"}', values: 1 1 0.5x8}
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"ThrongReportsLate|ThrongShedding", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 2}]
