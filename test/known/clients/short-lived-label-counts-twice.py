#!/usr/bin/env python3
"""Two real Prometheus servers scrape an info series whose label passes through a short state now and then (running, draining for 3 s, running).
No fault. Each server has one series at every moment. Terrace has two, so a count reads 2 and a join fails, for good.

Takes about 2 minutes. Needs TERRACE and PROMETHEUS, and no root. With `control`, each state lasts longer than a scrape interval."""
import time
from common import *

COUNT, JOIN = "count by (instance) (app_state)", "sum by (state) (load * on (instance) group_left (state) app_state)"


def check(rig):
    rig.cluster(COUNT, JOIN)
    page = lambda _: f'load 1\napp_state{{state="{"draining" if time.time() % 23 < (11 if CONTROL else 3) else "running"}"}} 1\n'
    targets = [rig.exporter(page) for _ in range(8)]
    servers = [rig.prometheus(r, {"global": {"scrape_interval": "5s", "external_labels": {"cluster": "eu", "__replica__": r}},
                                  "scrape_configs": [{"job_name": "app", "static_configs": [{"targets": targets}]}],
                                  "remote_write": [{"url": rig.agents[0]}]}) for r in "ab"]
    time.sleep(30)
    start = int(time.time()) // 15 * 15 + 15
    time.sleep(100)
    rig.settle()
    span, twice = dict(start=start, end=start + 60), {}
    for name, url, step in (("a", servers[0].url, 1), ("b", servers[1].url, 1), ("terrace", rig.engine, 1), ("terrace", rig.engine, 15)):
        answer = ask(url, COUNT, step=step, **span)
        values = [v for s in answer["data"]["result"] for _, v in points(s)]
        twice[name] = twice.get(name, 0) + sum(v != 1 for v in values)
        print(name, f"step {step}:", answer.get("terrace", {}).get("source"), sum(v != 1 for v in values), "of", len(values), "are not 1; join:",
              ask(url, JOIN, step=step, **span).get("error", "ok")[:70])
    if twice["a"] or twice["b"]:
        raise Broken("a server counts twice by itself")
    return twice["terrace"] > 0, f"expected one series at every moment; {twice['terrace']} points differ"


main(check)
