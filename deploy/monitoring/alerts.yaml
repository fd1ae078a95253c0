# Alerts on Terrace itself. docs/tasks/runbook.md has an entry for each, and the scrape configuration.
# The nodes of one cluster share a job whose name starts with "terrace".
# Alerts on agents count them, so that one cause is one alert in a fleet of any size.
groups:
  - name: terrace-nodes
    rules:
      - alert: TerraceNodesDown
        expr: count by (job) (up{job=~"terrace.*"} == 0)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes cannot be scraped."}
      - alert: TerraceNodesNotReady
        expr: count by (job, role) (terrace_ready == 0)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes of the role {{ $labels.role }} run but cannot work."}
      - alert: TerraceNoEngine
        expr: group by (job) (up{job=~"terrace.*"}) unless on (job) (terrace_ready{role="engine"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: No engine is ready to answer queries.}
      - alert: TerraceNoController
        expr: group by (job) (up{job=~"terrace.*"}) unless on (job) (terrace_controller_serving == 1 and terrace_controller_leader == 1)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No controller leads. Plans cannot change. Writes and queries go on."}
      - alert: TerraceCertificateExpiring
        # An enrolled agent's certificate lasts only 30 days, and counts once its renewal is overdue.
        expr: min by (job) (terrace_certificate_expiry_timestamp_seconds unless terrace_certificate_ending == 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A node's certificate ends in {{ $value | humanizeDuration }}."}

  - name: terrace-writes
    rules:
      - alert: TerraceWritesFailing
        expr: |
          sum by (job) (rate(terrace_write_requests_total{code="503"}[5m]))
            / sum by (job) (rate(terrace_write_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of write requests must be sent again."}
      - alert: TerraceWritesRefused
        expr: sum by (job) (rate(terrace_write_requests_total{code=~"400|413|415"}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Senders keep sending data that is refused, and they drop it."}
      - alert: TerraceScrapesDropped
        expr: count by (job) (increase(terrace_agent_scrapes_dropped_total[15m]) + increase(terrace_agent_scrapes_rejected_total[15m]) > 0)
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} agents have lost some of what they scraped."}
      - alert: TerraceRawStoreLostWrites
        expr: sum by (job) (terrace_store_gaps) > 0
        labels: {severity: warning}
        annotations: {summary: "The raw store has {{ $value }} gaps. Answers that reach them warn until they are cleared."}
      - alert: TerraceRawDiskFilling
        expr: predict_linear(terrace_raw_disk_room_bytes[6h], 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: The raw store will run out of disk within a day.}

  - name: terrace-queries
    rules:
      - alert: TerraceQueriesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(terrace_query_duration_seconds_bucket{source="summary"}[5m]))) > 0.3
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of answers from summaries is {{ $value | humanizeDuration }}."}
      - alert: TerracePlannedQueriesFromRaw
        expr: |
          sum by (job) (rate(terrace_query_planned_from_raw_total[5m]))
            / sum by (job) (rate(terrace_query_duration_seconds_count[5m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of queries are planned and still need the raw store."}
      - alert: TerraceRawQueriesQueued
        expr: min_over_time(terrace_query_raw_waiting[5m]) > 0 or rate(terrace_store_calls_total{method="panes", code="busy"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Raw queries arrive at {{ $labels.instance }} faster than they finish."}

  - name: terrace-summaries
    rules:
      - alert: TerraceSummariesStale
        expr: terrace_engine_lag_seconds > 60
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind, so its dashboards go to the raw store."}
      - alert: TerraceSummariesNotReady
        expr: terrace_engine_summaries_not_ready > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} summaries on {{ $labels.instance }} cannot serve their whole history."}
      - alert: TerraceAgentsLate
        expr: sum by (job) (terrace_aggregator_late_agents) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Aggregators read the raw store in place of {{ $value }} agents."}
      - alert: TerraceSummaryMemoryHigh
        expr: terrace_summary_memory_bytes / terrace_summary_memory_budget_bytes > 0.9
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its summary memory."}
      - alert: TerraceRolloutStuck
        expr: max by (job) (terrace_controller_building_generation) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Generation {{ $value }} is still being built."}
