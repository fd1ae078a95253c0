#!/usr/bin/env python3
"""A lone Prometheus (replica a) is restarted with its disk, and misses an evaluation or two. Half a minute later a second replica, b, is added.
b takes the lead of the rules at once, before it has scraped all targets, and recorded counters fall. No server's own counters fall.

About 2.5 minutes. Needs TERRACE and PROMETHEUS. With `control` a is not restarted.
SHAPE=blind: b runs from the start but cannot reach a third of the targets, and a is paused for 8 s."""
from common import *

BLIND = os.environ.get("SHAPE") == "blind"
SCRAPE, EVAL = 5 if BLIND else 30, 5
T0 = time.time()


def check(rig):
    rig.cluster("sum(increase(shard:requests_total[1m]))")
    address = rig.exporter(lambda path: f"requests_total {1000000 + int((time.time() - T0) * 10)}\n")
    shut = rig.exporter(lambda path: None)
    rules = rig.file("rules.yml", {"groups": [{"name": f"g{i}", "interval": f"{EVAL}s", "rules": [
        {"record": "shard:requests_total", "expr": f'sum by (shard) (requests_total{{shard="{i}"}})'},
        {"record": "shard:up:sum", "expr": f'sum by (shard) (up{{shard="{i}"}})'}]} for i in range(10)]})
    def start(r):
        targets = [{"targets": [shut if BLIND and r == "b" and i < 10 else address], "labels": {"instance": f"n{i}", "host": f"n{i}", "shard": str(i % 10)}} for i in range(30)]
        return rig.prometheus(r, {"global": {"external_labels": {"cluster": "eu", "prometheus_replica": r}}, "rule_files": [rules],
                              "remote_write": [{"url": rig.agents[0], "queue_config": {"batch_send_deadline": "1s" if BLIND else "5s"}}],
                              "scrape_configs": [{"job_name": "app", "scrape_interval": f"{SCRAPE}s", "static_configs": targets}]})
    a = start("a")
    if BLIND:
        time.sleep(15)
        b = start("b")
    time.sleep(55)
    if BLIND and not CONTROL:
        a.send_signal(signal.SIGSTOP)
        time.sleep(8)
        a.send_signal(signal.SIGCONT)
    elif not CONTROL:
        a.terminate()
        a.wait()
        time.sleep(8)
        a = start("a")
    if not BLIND:
        time.sleep(27)  # So that the two send their batches at different moments.
        b = start("b")
    joined = time.time()
    time.sleep(90 if BLIND else 60)
    now = time.time() - 10
    span = int(now - joined)
    def falls(url):
        return [(s["metric"]["shard"], round(t2 - joined), v2 - v1) for s in result(url, f"shard:requests_total[{span + 15}s]", time=now, max_lag=0)
                for (_, v1), (t2, v2) in zip(points(s), points(s)[1:]) if v2 < v1]
    got = falls(rig.engine)
    print(f"falls (shard, second, by): Terrace {got}, a {falls(a.url)}, b {falls(b.url)}")
    for expr in f"sum(increase(shard:requests_total[{span}s]))", f"min(min_over_time(shard:up:sum[{span}s]))":
        print(expr, {name: result(url, expr, time=now, max_lag=0)[0]["value"][1] for name, url in (("Terrace", rig.engine), ("a", a.url))})
    for s in result(rig.engine, f'{{__name__=~"shard:.*",shard="0"}}[{span + 15}s]', time=now, max_lag=0):
        print(s["metric"]["__name__"], [(round(t - joined), v) for t, v in points(s)])
    if falls(a.url) or falls(b.url):
        raise Broken("a server's own counters fell")
    return bool(got), f"{len(got)} false resets"


main(check)
