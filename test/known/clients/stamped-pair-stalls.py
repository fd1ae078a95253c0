#!/usr/bin/env python3
"""Two real Prometheus servers (4 shards, batches of 200) scrape 20 targets with churn every 10 s, and 3 that stamp their samples.
RULES=1 adds rules. No fault. Measures the age of the store's newest `up`. 5 minutes; a race. control: no stamped targets."""

import random, re, functools
from common import *

o = dict(
    iv=15, ev=15, n=2, shards=4, targets=20, secs=270, rules=1, faults="", batch=200, short=0, stamp=0, tchurn=0, irules=1, groups=0, multi=0, sib=0
)
o.update(iv=10, ev=5, groups=6, stamp=0 if CONTROL else 3, secs=int(os.environ.get("SECS", 270)), rules=int(os.environ.get("RULES", 0)))
iv = o["iv"]
T0 = time.time()
down = set()


@functools.cache
def spans(key, lo, hi):
    r = random.Random(key)
    t = -r.uniform(0, hi)
    out = []
    while t < 2000:
        t += r.uniform(lo, hi)
        out.append(t)
    return out


def epoch(key, lo, hi, t):
    return sum(x < t for x in spans(key, lo, hi))


def page(path):
    i = path.strip("/")
    t = time.time() - T0
    v = int(t * 1000) + 10**6
    L = []
    if i in down or i[0] == "x":
        return None
    if i[0] == "m":
        return f"other_{i[1]}_total {v}\n"
    if i.startswith("c"):
        for c in range(6):
            e = epoch(f"{i}c{c}", 4 * iv, 10 * iv, t)
            k = epoch(f"{i}h{c}", 10, 20, t)
            ts = spans(f"{i}h{c}", 10, 20)[k - 1] if k else -20
            for m in ("cpu_total", "thr_total"):
                L.append(f'c_{m}{{c="{c}-{e}"}} {int(ts * 1000) + 10**6} {int((T0 + ts) * 1000)}')
        return "\n".join(L) + "\n"
    paths = (
        ["s0", "s1"]
        + [f"l{k}" for k in range(epoch(i + "l", 3 * iv, 12 * iv, t))]
        + [f"c{k}-{epoch(i + 'c' + str(k), 4 * iv, 12 * iv, t)}" for k in range(2)]
    )
    for p in paths:
        L += [f'h_bucket{{p="{p}",le="{le}"}} {v}' for le in ("0.1", "0.5", "2.5", "+Inf")] + [f'h_count{{p="{p}"}} {v}', f'h_sum{{p="{p}"}} {v}']
    L += [f"a_total {v}", f"b_total {v}", f'info{{v="{epoch(i + "v", 3 * iv, 8 * iv, t)}"}} 1', f"flag {epoch(i + 'f', 3 * iv, 8 * iv, t) % 2}"]
    for k in range(3):
        e = epoch(f"{i}t{k}", (0.3 if o["short"] else 2.2) * iv, 4 * iv, t)
        if e % 2:
            L += [f'task_a{{id="{k}-{e}"}} {v}', f'task_b{{id="{k}-{e}"}} {v}']
    if o["short"]:
        L.append(f'state{{s="{epoch(i + "s", 0.2 * iv, 3 * iv, t) % 3}"}} 1')
    return "\n".join(L) + "\n"


def check(rig):
    rig.cluster()
    ex = rig.exporter(page)
    R = [
        {"record": "job:h_bucket:rate", "expr": f"sum by (job,le)(rate(h_bucket[{4 * iv}s]))"},
        {"record": "job:a:sum", "expr": "sum by (job)(a_total)"},
        {"record": "job:b:sum", "expr": "sum by (job)(b_total)"},
        {"record": "v:info:count", "expr": "count by (v)(info)"},
    ]
    if o["irules"]:
        R += [
            {"record": "instance:a:sum", "expr": "sum by (job,instance)(a_total)"},
            {"record": "instance:b:sum", "expr": "sum by (job,instance)(b_total)"},
            {"record": "instance:info:max", "expr": "max by (job,instance,v)(info)"},
            {"alert": "Flag", "expr": "flag==1", "for": f"{o['ev']}s"},
        ]
    rules = rig.file(
        "rules.yml",
        {
            "groups": [{"name": "g", "rules": R}]
            + [{"name": f"g{g}", "rules": [{"alert": f"A{g}", "expr": f'task_a{{id=~"{g % 3}-.*[{g}]"}}'}]} for g in range(o["groups"])]
        },
    )

    def sd():
        t = time.time() - T0
        rig.file(
            "sd.json",
            [
                {
                    "targets": [ex],
                    "labels": {"instance": f"t{i}" + (f"-{epoch(f'd{i}', 5 * iv, 14 * iv, t)}" if o["tchurn"] else ""), "__metrics_path__": f"/{i}"},
                }
                for i in range(o["targets"])
            ]
            + [{"targets": [ex], "labels": {"job": "cad", "instance": f"c{i}", "__metrics_path__": f"/c{i}"}} for i in range(o["stamp"])]
            + [
                {
                    "targets": [ex],
                    "labels": {
                        "instance": f"t{i}",
                        "path": f"m{m}",
                        "__scrape_interval__": f"{iv * (1 + m * 2)}s",
                        "__metrics_path__": f"/{chr(120) if o['sib'] and m == 0 else chr(109)}{m}",
                    },
                }
                for i in range(o["targets"])
                for m in range(o["multi"])
            ],
        )

    sd()
    ports = [free_port() for _ in range(o["n"])]

    def prom(k):
        return rig.prometheus(
            f"p{k}",
            {
                "global": {
                    "scrape_interval": f"{iv}s",
                    "scrape_timeout": f"{min(iv, 5)}s",
                    "evaluation_interval": f"{o['ev']}s",
                    "external_labels": {"cluster": "eu", "__replica__": f"p{k}"},
                },
                "rule_files": [rules] if o["rules"] else [],
                "scrape_configs": [
                    {"job_name": "app", "track_timestamps_staleness": True, "file_sd_configs": [{"files": [rig.folder + "/sd.json"]}]}
                ],
                "remote_write": [
                    {"url": rig.agents[0], "queue_config": {"min_shards": o["shards"], "max_shards": o["shards"], "max_samples_per_send": o["batch"]}}
                ],
            },
            port=ports[k],
        )

    P = [prom(k) for k in range(o["n"])]
    start = time.time()
    lag = []
    while (t := time.time() - start) < o["secs"]:
        time.sleep(10)
        began = time.time()
        ages = sorted(began - points(s)[0][1] for s in result(rig.raw, "timestamp(up)")) or [0]
        pending = [re.search(r"^prometheus_remote_storage_samples_pending\S* (\S+)", call(p.url + "/metrics")[1].decode(), re.M)[1] for p in P]
        print(
            f"{t + 10:.0f} s: age of up: least {ages[0]:.0f}, median {ages[len(ages) // 2]:.0f}, most {ages[-1]:.0f} s; pending {pending}; the look took {time.time() - began:.1f} s",
            flush=True,
        )
        lag.append(ages[-1])
    return max(lag) > 50, f"the newest stored up was up to {max(lag):.0f} s old"


main(check)
