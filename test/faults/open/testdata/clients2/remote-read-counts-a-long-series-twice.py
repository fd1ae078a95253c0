#!/usr/bin/env python3
"""A Prometheus that reads one day of one native histogram by Remote Read counts it twice, or fails the query. About 25 s.

Terrace cuts a series into frames of 1 MiB, and Prometheus's client takes each frame for a series of its own.
The same reader gets the right answers from a Prometheus that has the same samples.
With `control` the range is 12 hours, which fits one frame. Needs TERRACE and PROMETHEUS."""
from harness import *

def check(rig):
    raw, agent = rig.store(), rig.agent()
    servers = {"engine": rig.engine(), "raw": raw, "prometheus": rig.receiver("60h")}
    now, dice, counts, samples = int(time.time()) // 60 * 60, random.Random(1), [1] * 160, []
    for t in range(now - 86400, now, 15):
        counts = [n + dice.randrange(8) for n in counts]
        samples.append(native(t, counts))
    for url in agent.url, servers["prometheus"].url:
        for i in range(0, len(samples), 2000):
            write(url, [({"__name__": "latency", "host": "h"}, samples[i:i + 2000])])
    form, wrong = dict(start=now - (43200 if CONTROL else 86400), end=now, step=60), {}
    exact = dict(points(result(servers["engine"].url, "histogram_count(sum(latency))", **form)[0]))
    for name, server in servers.items():
        reader = rig.prometheus("reads-" + name, {"remote_read": [{"url": server.url + "/api/v1/read", "read_recent": True}]})
        answer = ask(reader.url, "histogram_count(sum(latency))", **form)
        got = dict(points(answer["data"]["result"][0]))
        off = [(t, got.get(t), v) for t, v in exact.items() if got.get(t) != v]
        failure = ask(reader.url, "histogram_quantile(0.99, sum(rate(latency[5m])))", **form).get("error")
        print(f"{name}: {len(off)} wrong points (time, got, exact) {off[:1]}, warnings: {answer.get('warnings')}; the p99's error: {failure}")
        wrong[name] = len(off) + bool(failure)
    if wrong.pop("prometheus"):
        raise Broken("the reader is wrong about a Prometheus too")
    return any(wrong.values()), f"wrong points and failed queries: {wrong}"

main(check)
