#!/usr/bin/env python3
"""Dashboards go on through outages of the store and of a region, and every answer is held against Prometheus. It takes about 20 minutes.

Give "bucket" for MinIO, and "store" or "region" for only those faults.
"""
from witness import *

QUERIES = {
    "sum by (region) (rate(requests_total[1m]))": 60, "sum(count_over_time(g[5m]))": 300, "sum(up)": 300, "topk(3, g)": 300,
    "histogram_quantile(0.8, sum by (le, service) (rate(latency_bucket[5m])))": 300, "quantile(0.9, g)": 300, "avg(avg_over_time(g[1h]))": 3600,
    'sum(rate(requests_total{code="500"}[2m])) / sum(rate(requests_total[2m]))': 120, "sum by (service) (g) > 490": 300,
    "quantile(0.5, g) > 50": 300, "quantile(0.9, g) - quantile(0.5, g)": 300, "1 / (quantile(0.5, g) - 50)": 300, "sum(g) - sum(g offset 10m)": 900,
    'sum(rate(requests_total{region="eu"}[1m]))': 60,
}


def scene(folder):
    on_bucket = "bucket" in sys.argv
    f, cut = Fleet(folder, on_bucket), {}
    f.live(3 * HOUR)
    install(f.url, folder, *QUERIES, history="2h")

    def dashboard(seed):
        choose = random.Random(seed)
        while True:
            expr, now, engine = choose.choice([*QUERIES, 'sum(g{host="h1"})']), int(time.time()), choose.choice(f.engines)
            step = choose.choice([15, 20, 60])
            form = choose.choice([{"time": now}, {"time": now - choose.randrange(900)}, *[dict(start=now // step * step - 1800, end=now // step * step, step=step)] * 2])
            form.update({"draw": "true"} if seed else choose.choice([{}, {"draw": "true", "max_lag": "60s"}]))
            phase, since = f.phase, cut.get("since")
            a = f.check(engine, expr, QUERIES.get(expr, 300), **form)
            f.counts[phase, "drawn, over 1 s"] += bool(seed) and a.took > 1
            if phase == f.phase == "rest" and (a.warnings or not a.ok):
                f.flag("a warning or a refusal in health", expr, form, a.warnings, a)
            names_it = any("us" in re.findall(r"\w+", w) for w in a.warnings)
            if a.ok and since and cut.get("since") and 'region="eu"' not in expr and a.terrace["evaluated_at"] > since + STEP:
                if names_it and "named" not in cut:
                    cut["named"] = True
                    say(f"first named {a.asked - since:.0f} s after the last write:", a.warnings)
                if not names_it and a.asked > since + 45:
                    f.flag("the region is not named", f"{a.asked - since:.0f} s after its last write", engine.name, expr, form, a.terrace, a.warnings)
                f.counts[phase, "named"] += names_it
            time.sleep(0.4)

    def store(is_up, how):
        if on_bucket:
            f.relay.mode = "up" if is_up else how
        elif how == "stall":
            f.raws[0].signal(signal.SIGCONT if is_up else signal.SIGSTOP)
        else:
            f.raws[0].start() if is_up else f.raws[0].kill()

    def lose_region(name, nodes, seconds, meanwhile=lambda: None):
        f.begin(name)
        f.sending["us"] = False
        time.sleep(0.5)
        for node in nodes:
            node.signal(signal.SIGSTOP)
        cut["since"] = f.last_write["us"]
        time.sleep(seconds / 2)
        meanwhile()
        time.sleep(seconds / 2)
        cut.clear()
        for node in nodes:
            node.signal(signal.SIGCONT)
        f.sending["us"] = True
        f.begin("after " + name)
        time.sleep(90)

    def restart(node, is_emptied=False):
        node.kill()
        if is_emptied:
            shutil.rmtree(node.data)
        node.start()

    for seed in range(4):
        background(dashboard, seed)
    time.sleep(40)
    if "region" not in sys.argv:
        for how, meanwhile in ("reset", lambda: None), ("stall", lambda: (restart(f.engines[1]), restart(f.aggregators[0]))):
            f.begin(f"store: {how}")
            store(False, how), time.sleep(90), meanwhile(), time.sleep(90), store(True, how)
            f.begin(f"after store: {how}")
            time.sleep(100)
    if "store" not in sys.argv:
        lose_region("agents cut off", f.agents[1::2], 90)
        lose_region("region cut off", f.agents[1::2] + f.aggregators[1::2], 400, lambda: (restart(f.engines[1], True), restart(f.aggregators[0])))
    f.begin("rest")
    time.sleep(30)
    f.phase = "over"  # Clients go on while the nodes are stopped.
    return f.report()


play(scene)
