#!/usr/bin/env python3
"""One real Prometheus pair gets a rolling restart: b, and then a once b has scraped everything again. One of them always has whole sums.
In some runs a takes the lead of the rules when it is back, and recorded counters fall.

About 4 minutes. Needs TERRACE and PROMETHEUS. With `control` b is not restarted.
EMPTY=0: the servers keep their disks (default: an emptyDir). SHAPE=two: another cluster with the same replica names writes too, scrapes at 5 s, stops of 30 s.
TRIGGER=agent: b is not restarted, but the agent is while a is down."""
from common import *

TWO, EMPTY, AGENT = os.environ.get("SHAPE") == "two", os.environ.get("EMPTY", "1") == "1", os.environ.get("TRIGGER") == "agent"
SCRAPE, EVAL, DOWN = (5, 5, 30) if TWO else (int(os.environ.get("SCRAPE", 45)), 5, int(os.environ.get("DOWN", 13)))
T0 = time.time()


def check(rig):
    rig.cluster("sum(increase(shard:requests_total[1m]))")
    address = rig.exporter(lambda path: f"requests_total {1000000 + int((time.time() - T0) * 10)}\n")
    rules = rig.file("rules.yml", {"groups": [{"name": f"g{i}", "interval": f"{EVAL}s", "rules": [
        {"record": "shard:requests_total", "expr": f'sum by (shard) (requests_total{{shard="{i}"}})'}]} for i in range(10)]})
    def start(cluster, replica, n):
        targets = [{"targets": [address], "labels": {"instance": f"{cluster}{i}", "host": f"{cluster}{i}", "shard": str(i % 10)}} for i in range(n)]
        return rig.prometheus(cluster + replica, {"global": {"external_labels": {"cluster": cluster, "prometheus_replica": replica}}, "rule_files": [rules] * (cluster == "eu"),
                              "remote_write": [{"url": rig.agents[0]}], "scrape_configs": [{"job_name": "app", "scrape_interval": f"{SCRAPE}s", "static_configs": targets}]})
    def restart(p, name, down, meanwhile=lambda: 0):
        p.terminate()
        p.wait()
        time.sleep(down / 2)
        meanwhile()
        time.sleep(down / 2)
        if EMPTY:
            shutil.rmtree(os.path.join(rig.folder, "eu" + name))
        return start("eu", name, 30)
    if TWO:
        start("us", "a", 60)
    a = start("eu", "a", 30)
    time.sleep(SCRAPE + 8)
    b = start("eu", "b", 30)
    time.sleep(max(35, SCRAPE + 8))
    if not CONTROL and not AGENT:
        b = restart(b, "b", 13)
    time.sleep(max(25, SCRAPE + 12))
    stopped = time.time()
    a = restart(a, "a", DOWN, lambda: AGENT and not CONTROL and os.kill(rig.pids("agent")[0], signal.SIGTERM))
    back = time.time()
    time.sleep(55)
    now = time.time() - 10
    def falls(url):
        return [(s["metric"]["shard"], round(t2 - back), v2 - v1) for s in result(url, f"shard:requests_total[{int(now - stopped) + 6}s]", time=now, max_lag=0)
                for (_, v1), (t2, v2) in zip(points(s), points(s)[1:]) if v2 < v1]
    got = falls(rig.engine)
    print(f"falls (shard, seconds after a is back, by): Terrace {got}, b {falls(b.url)}")
    expr = f"sum(increase(shard:requests_total[{int(now - stopped)}s]))"
    print(expr, {name: result(url, expr, time=now, max_lag=0)[0]["value"][1] for name, url in (("Terrace", rig.engine), ("b", b.url))})
    if falls(b.url):
        raise Broken("b's own counters fell")
    after = [f for f in got if f[1] >= 0]  # The small falls at the failover are documented: b had just fallen itself.
    return bool(after), f"{len(after)} false resets after a is back"


main(check)
