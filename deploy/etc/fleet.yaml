# A whole cluster on this machine, on loopback. /usr/share/doc/terrace/tasks/deploy.md shows a larger one.
#   Prometheus API and console  http://127.0.0.1:9090
#   Remote Write                http://127.0.0.1:9201/api/v1/write
# Before its first start, run: systemctl set-environment TERRACE_NEW_STORE=true
machines:
  - name: local
    address: 127.0.0.1
    run: {raw: 1, controller: 1, aggregator: 1, engine: 1, agent: 1}
