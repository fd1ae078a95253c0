#!/usr/bin/env python3
"""A day's history is built again and again under faults and late writes. After each rollout every step of every query is held against Prometheus,
on each engine, and so are random graphs meanwhile.

usage: [bucket] [seed=N] [rounds=N] [hosts=N] [faults=A,B,...]. A restore is never mixed with emptied agents or writes straight to the store, which it may lose.
"""
from witness import *

OPTIONS = dict(word.split("=") for word in sys.argv[1:] if "=" in word)
FAULTS = OPTIONS.get("faults", "kill aggregator,empty aggregator,pause aggregator,kill engine,empty engine,pause engine,kill agent,empty agent,pause agent,kill raw,kill controller").split(",")
QUERIES = {
    "sum by (region) (rate(requests_total[2m]))": 120, "sum by (service) (count_over_time(g[5m]))": 300, "count(up)": 300, "topk(2, g)": 300, "max by (region) (g)": 300,
    "histogram_quantile(0.8, sum by (le, region) (rate(latency_bucket[5m])))": 300, "quantile(0.9, g)": 300, "sum(sum_over_time(g[1h]))": 3600,
    'sum(increase(requests_total{code="500"}[10m])) / sum(increase(requests_total[10m]))': 600, "stddev(g)": 300, "avg by (region) (pod_memory)": 300,
    "histogram_quantile(0.5, sum(rate(sizes[5m])))": 300, "min(min_over_time(pod_memory[30m]))": 1800, "count(count by (pod) (pod_memory))": 300,
    "sum by (service) (delta(g[5m]))": 300, "sum by (pod) (pod_memory)": 300, "sum by (service, le) (rate(latency_bucket[2m]))": 120,
}


def scene(folder):
    dice, on_bucket = random.Random(OPTIONS.get("seed", "1")), "bucket" in sys.argv
    f = Fleet(folder, on_bucket, hosts=int(OPTIONS.get("hosts", 16)), agents=8, engines=3)
    f.live(26 * HOUR, 30)
    say("loaded")
    writing, path = threading.Event(), query_file(f"{folder}/queries.yaml", *QUERIES)

    def late(choose):
        """Writes between the usual samples, now and then for a host that is new."""
        while writing.wait():
            host, at = choose.randrange(f.hosts + 4), int(time.time()) - choose.choice([600, 2 * HOUR, 24 * HOUR]) * choose.random()
            is_direct = "restore" not in FAULTS and choose.random() < 0.2
            background(f.send, choose.choice([host % len(f.agents)] * 3 + [choose.randrange(len(f.agents))]), scrape(host, [int(at) + 0.5 + 7 * i for i in range(3)]),
                       f.raws[0].write + "?direct=true" if is_direct else None)
            time.sleep(choose.random() * 2)

    def dashboard(choose):
        while True:
            expr, step = choose.choice(list(QUERIES)), choose.choice([15, 20, 60, 300])
            end = (int(time.time()) - choose.choice([0, choose.randrange(18 * HOUR)])) // step * step
            f.check(choose.choice(f.engines), expr, QUERIES[expr], start=end - min(240 * step, 5 * HOUR), end=end, step=step, **choose.choice([{}, {"draw": "true"}]))
            time.sleep(0.3)

    def restore():
        if not on_bucket:
            f.raws[0].stop()
        must("restore", "--replace", f"{folder}/backup", f.store)
        if not on_bucket:
            f.raws[0].start()

    def disturb(fault):
        say(" ", fault)
        if fault == "restore":
            return restore()
        how, role = fault.split()
        node = dice.choice([f.controller] if role == "controller" else getattr(f, role + "s"))
        node.signal(signal.SIGSTOP) if how == "pause" else node.kill()
        time.sleep(dice.choice([0.2, 3, 20]))
        if how == "empty":
            shutil.rmtree(node.data)
        node.signal(signal.SIGCONT) if how == "pause" else node.start()

    background(late, random.Random(dice.random()))
    background(dashboard, random.Random(dice.random()))
    for turn in range(int(OPTIONS.get("rounds", 6))):
        f.begin(f"rollout {turn}")
        writing.set()
        until("an install", lambda: command("plan", "install", "--rebuild", "--url", f.url, path)[0] == 0, 120, 2)
        began, faults = time.time(), [dice.choice(FAULTS) for _ in range(3 if turn else 0)]
        for fault in faults:
            time.sleep(3 * dice.random() ** 2)
            disturb(fault)
        if turn % 2:  # Otherwise late writes go on to the rollout's end.
            writing.clear()
        if "restore" in faults:
            until("the gaps to be cleared", lambda: command("store", "clear-gap", "--url", f.raws[0].url, "--all")[0] == 0, 400, 3)
        wait = lambda engine: until(None, lambda: engine.ready() and command("wait", "--url", engine.url, "--timeout", "4m")[0] == 0, 250, 2)
        if not wait(f.engines[0]):
            f.flag("the rollout did not end", command("status", "--url", f.url)[1])
        say(f"built {time.time() - began:.0f} s after the install")
        writing.clear()
        until("the late writes", lambda: all(w.acknowledged < math.inf for w in f.writes[:]), 120, 0.05)
        f.begin(f"built {turn}")
        for engine in f.engines:
            wait(engine)
        for i, (expr, reach) in enumerate(QUERIES.items()):
            for j, engine in enumerate(f.engines):
                step = (15, 20, 60)[(i + j + turn) % 3]
                end = int(time.time() - 30) // step * step
                a = f.check(engine, expr, reach, start=end - 86100 // step * step, end=end, step=step, source="summary")
                if not a.ok:
                    f.flag("not served from summaries after terrace wait", engine.name, expr, step, a.json.get("error"))
        if "restore" in FAULTS and turn == 0:
            must("backup", f.store, f"{folder}/backup")
    return f.report()


play(scene)
