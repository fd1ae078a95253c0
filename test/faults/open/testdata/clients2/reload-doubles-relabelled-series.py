#!/usr/bin/env python3
"""After a reload that adds a label by metric_relabel_configs, history has series twice, for good. About 70 s.

An agent and a Prometheus scrape the same 40 fast, healthy targets every 10 s, and reload the same file.
With `control` the rule is there from the start, and the reload changes only its value. Needs TERRACE and PROMETHEUS."""
from harness import *

def check(rig):
    n = 40
    at = rig.exporter(lambda path: "connections 1\n")
    def config(tier):
        return {"scrape_configs": [{"job_name": "j", "scrape_interval": "10s",
                "metric_relabel_configs": [{"target_label": "tier", "replacement": tier}] if tier else [],
                "static_configs": [{"targets": [at], "labels": {"instance": f"t{i}"}} for i in range(n)]}]}
    raw, before = rig.store(), config("silver" if CONTROL else None)
    agent = rig.agent("--scrape-config", rig.file("scrape.yml", before))
    prometheus = rig.prometheus("p", before)
    write(agent.url, [({"__name__": "first"}, [(time.time(), 1)])])
    until("all targets", lambda: number(raw.url, "sum(connections)") == n == number(prometheus.url, "sum(connections)"))
    start = int(time.time()) + 1
    for name, p in ("scrape.yml", agent), ("p.yml", prometheus):
        rig.file(name, config("gold"))
        if call(p.url + "/-/reload", b"")[0] != 200:
            raise Broken("the reload failed")
    time.sleep(45)  # Until the old loops have sent their markers, Prometheus counts twice too. So only history is judged.
    seen = {}
    for name, url in ("Terrace", raw.url), ("Prometheus", prometheus.url):
        form = dict(start=start, end=start + 25, step=1)
        seen[name] = [int(v) for _, v in points(result(url, "sum(connections)", **form)[0])]
        doubled = result(url, "count by (instance) (connections) > 1", **form)
        ended = [s for s in result(url, "up", **form) if len(points(s)) < 26]
        print(name, seen[name], f"targets doubled for a while: {len(doubled)}; with a hole in up: {len(ended)}")
    if set(seen["Prometheus"]) != {n}:
        raise Broken("Prometheus is off too")
    return set(seen["Terrace"]) != {n}, f"sum(connections) is always {n} in Prometheus, and {min(seen['Terrace'])} to {max(seen['Terrace'])} in Terrace"

main(check)
