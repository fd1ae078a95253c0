# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster is quiet through a restart, a rollout and a stray bad write
    input_series:
      - {series: 'up{job="terrace", instance="e"}', values: 1x120}
      - {series: 'up{job="terrace", instance="a"}', values: 1x20 0x3 1x95}
      - {series: 'up{job="other", instance="x"}', values: 0x120}
      - {series: 'terrace_ready{job="terrace", instance="e", role="engine"}', values: 1x20 0 1x98}
      - {series: 'terrace_controller_serving{job="terrace", instance="c"}', values: 1x120}
      - {series: 'terrace_controller_leader{job="terrace", instance="c"}', values: 1x20 0x1 1x97}
      - {series: 'terrace_controller_building_generation{job="terrace", instance="c"}', values: 0x10 2x20 0x88}
      - {series: 'terrace_certificate_expiry_timestamp_seconds{job="terrace", instance="e"}', values: 31536000x120}
      - {series: 'terrace_certificate_expiry_timestamp_seconds{job="terrace", instance="a"}', values: 1728000x120}
      - {series: 'terrace_certificate_ending{job="terrace", instance="a"}', values: 0x120}
      - {series: 'terrace_write_requests_total{job="terrace", instance="a", code="204"}', values: 0+100x120}
      - {series: 'terrace_write_requests_total{job="terrace", instance="a", code="503"}', values: 0x20 10x99}
      - {series: 'terrace_write_requests_total{job="terrace", instance="a", code="400"}', values: 0x20 1x99}
      - {series: 'terrace_agent_scrapes_dropped_total{job="terrace", instance="a"}', values: 7x120}
      - {series: 'terrace_agent_scrapes_rejected_total{job="terrace", instance="a"}', values: 0x120}
      - {series: 'terrace_store_gaps{job="terrace", instance="r", log="0"}', values: 0x120}
      - {series: 'terrace_raw_disk_room_bytes{job="terrace", instance="r"}', values: 1000000-10x120}
      - {series: 'terrace_query_duration_seconds_bucket{job="terrace", source="summary", le="0.1"}', values: 0+100x120}
      - {series: 'terrace_query_duration_seconds_bucket{job="terrace", source="summary", le="+Inf"}', values: 0+100x120}
      - {series: 'terrace_query_duration_seconds_count{job="terrace", source="summary"}', values: 0+100x120}
      - {series: 'terrace_query_planned_from_raw_total{job="terrace"}', values: 0+1x120}
      - {series: 'terrace_query_raw_waiting{job="terrace", instance="e"}', values: 0x20 9x3 0x95}
      - {series: 'terrace_engine_lag_seconds{job="terrace", instance="e"}', values: 8x20 70 8x98}
      - {series: 'terrace_engine_summaries_not_ready{job="terrace", instance="e"}', values: 0x20 5x5 0x93}
      - {series: 'terrace_aggregator_late_agents{job="terrace", instance="g"}', values: 0x20 1x3 0x95}
      - {series: 'terrace_summary_memory_bytes{job="terrace", instance="e"}', values: 40x10 95x20 40x88}
      - {series: 'terrace_summary_memory_budget_bytes{job="terrace", instance="e"}', values: 100x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[2h])', eval_time: 2h, exp_samples: []}

  - name: each alert fires once for its fault
    input_series:
      - {series: 'up{job="terrace", instance="a"}', values: 0x120}
      - {series: 'up{job="terrace", instance="b"}', values: 0x120}
      - {series: 'terrace_ready{job="terrace", instance="e", role="engine"}', values: 0x120}
      - {series: 'terrace_controller_serving{job="terrace", instance="c"}', values: 0x120}
      - {series: 'terrace_controller_leader{job="terrace", instance="c"}', values: 1x120}
      - {series: 'terrace_controller_building_generation{job="terrace", instance="c"}', values: 2x120}
      - {series: 'terrace_certificate_expiry_timestamp_seconds{job="terrace", instance="e"}', values: 864000x120}
      - {series: 'terrace_write_requests_total{job="terrace", instance="f", code="204"}', values: 0+100x120}
      - {series: 'terrace_write_requests_total{job="terrace", instance="f", code="503"}', values: 0+10x120}
      - {series: 'terrace_write_requests_total{job="terrace", instance="f", code="400"}', values: 0+1x120}
      - {series: 'terrace_agent_scrapes_dropped_total{job="terrace", instance="f"}', values: 0x110 1x9}
      - {series: 'terrace_agent_scrapes_rejected_total{job="terrace", instance="f"}', values: 0x120}
      - {series: 'terrace_store_gaps{job="terrace", instance="r", log="0"}', values: 0x110 1x9}
      - {series: 'terrace_raw_disk_room_bytes{job="terrace", instance="r"}', values: 1000000-1000x120}
      - {series: 'terrace_query_duration_seconds_bucket{job="terrace", source="summary", le="0.3"}', values: 0+90x120}
      - {series: 'terrace_query_duration_seconds_bucket{job="terrace", source="summary", le="1"}', values: 0+100x120}
      - {series: 'terrace_query_duration_seconds_bucket{job="terrace", source="summary", le="+Inf"}', values: 0+100x120}
      - {series: 'terrace_query_duration_seconds_count{job="terrace", source="raw"}', values: 0+100x120}
      - {series: 'terrace_query_planned_from_raw_total{job="terrace"}', values: 0+50x120}
      - {series: 'terrace_query_raw_waiting{job="terrace", instance="e"}', values: 3x120}
      - {series: 'terrace_engine_lag_seconds{job="terrace", instance="e"}', values: 0+60x120}
      - {series: 'terrace_engine_summaries_not_ready{job="terrace", instance="e"}', values: 1x120}
      - {series: 'terrace_aggregator_late_agents{job="terrace", instance="g"}', values: 2x120}
      - {series: 'terrace_aggregator_late_agents{job="terrace", instance="h"}', values: 3x120}
      - {series: 'terrace_summary_memory_bytes{job="terrace", instance="e"}', values: 95x120}
      - {series: 'terrace_summary_memory_budget_bytes{job="terrace", instance="e"}', values: 100x120}
    alert_rule_test:
      - alertname: TerraceAgentsLate
        eval_time: 2h
        exp_alerts:
          - exp_labels: {job: terrace, severity: warning}
            exp_annotations: {summary: Aggregators read the raw store in place of 5 agents.}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="TerraceNodesDown"}', value: 1}
          - {labels: '{alertname="TerraceNodesNotReady"}', value: 1}
          - {labels: '{alertname="TerraceNoEngine"}', value: 1}
          - {labels: '{alertname="TerraceNoController"}', value: 1}
          - {labels: '{alertname="TerraceCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TerraceWritesFailing"}', value: 1}
          - {labels: '{alertname="TerraceWritesRefused"}', value: 1}
          - {labels: '{alertname="TerraceScrapesDropped"}', value: 1}
          - {labels: '{alertname="TerraceRawStoreLostWrites"}', value: 1}
          - {labels: '{alertname="TerraceRawDiskFilling"}', value: 1}
          - {labels: '{alertname="TerraceQueriesSlow"}', value: 1}
          - {labels: '{alertname="TerracePlannedQueriesFromRaw"}', value: 1}
          - {labels: '{alertname="TerraceRawQueriesQueued"}', value: 1}
          - {labels: '{alertname="TerraceSummariesStale"}', value: 1}
          - {labels: '{alertname="TerraceSummariesNotReady"}', value: 1}
          - {labels: '{alertname="TerraceAgentsLate"}', value: 1}
          - {labels: '{alertname="TerraceSummaryMemoryHigh"}', value: 1}
          - {labels: '{alertname="TerraceRolloutStuck"}', value: 1}
