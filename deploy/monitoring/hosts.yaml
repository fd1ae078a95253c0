# Alerts on the monitored hosts. Unlike alerts.yaml, evaluate these against Terrace: install the file with
# --evaluate, or give it to your ruler. docs/tasks/runbook.md has the entry.
groups:
  - name: terrace-hosts
    interval: 1m
    rules:
      # A host's own agent scrapes it, so when the host dies its up series end and never turn 0.
      # A dead host is one that had them within 6 hours, and has had none for 3 minutes.
      - alert: TerraceHostDead
        expr: |
          count by (host) (count_over_time(up{host!=""}[6h]))
            unless count by (host) (count_over_time(up{host!=""}[3m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.host }} has stopped reporting."
