# promtool test rules hosts_test.yaml
rule_files: [hosts.yaml]
evaluation_interval: 1m
tests:
  - name: only the host that stops pages, and once for all its targets
    input_series:
      - {series: 'up{host="dead", job="node"}', values: 1x10}
      - {series: 'up{host="dead", job="app"}', values: 1x10 stale}
      - {series: 'up{host="rebooted", job="node"}', values: 1x10 _x2 1x400}
      - {series: 'up{host="alive", job="node"}', values: 1x400}
      - {series: 'up{host="alive", job="failing"}', values: 0x400}
      - {series: 'up{host="alive", job="removed"}', values: 1x10 stale}
    promql_expr_test:
      - {eval_time: 13m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 14m
        expr: count by (host) (ALERTS{alertname="TerraceHostDead", alertstate="firing"})
        exp_samples: [{labels: '{host="dead"}', value: 1}]
      - eval_time: 6h
        expr: count by (host) (ALERTS)
        exp_samples: [{labels: '{host="dead"}', value: 1}]
