# Read by deploy/release, from the root of a release archive's tree.
name: terrace
version: ${VERSION}
arch: ${ARCH}
section: net
priority: optional
maintainer: tiered-monitoring-query-planner-and-exec maintainers <maintainers@users.noreply.tiered-monitoring-query-planner-and-exec.example>
homepage: https://github.com/pellucid-freight/terrace
license: Apache-2.0
description: |
  Fast PromQL dashboards from summaries, with a stated bound
  Agents, aggregators and engines keep summaries of planned queries.
  Engines serve the Prometheus HTTP API, and agents take Remote Write.
depends: [adduser, init-system-helpers]
recommends: [ca-certificates]
contents:
  - {src: terrace, dst: /usr/bin/terrace}
  - {src: deploy/systemd/terrace.service, dst: /lib/systemd/system/terrace.service}
  - {src: deploy/systemd/terrace@.service, dst: /lib/systemd/system/terrace@.service}
  - {src: deploy/etc/default, dst: /etc/default/terrace, type: config}
  - {src: deploy/etc/fleet.yaml, dst: /etc/terrace/fleet.yaml, type: config}
  - {src: deploy/etc/agent.yaml, dst: /etc/terrace/agent.yaml, type: config}
  - {src: docs, dst: /usr/share/doc/terrace, type: tree}
  - {src: LICENSE, dst: /usr/share/doc/terrace/copyright}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
  postremove: deploy/debian/postrm
