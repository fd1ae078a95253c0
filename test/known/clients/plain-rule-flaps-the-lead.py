#!/usr/bin/env python3
"""A real pair on cAdvisor-like targets (stamped series), with recorded counters and histograms. Measures lag, doubles, resets, tears.
FAULT=restart|pause|none. PLAIN="" leaves out the rule that keeps `instance` and has no colon. `control` leaves the fault out (or with FAULT=none, gives the rule a colon)."""
import bisect, collections
from common import *
FAULT, PLAIN, SCRAPE, N, T0 = os.environ.get("FAULT", "none"), os.environ.get("PLAIN", "1"), int(os.environ.get("SCRAPE", 15)), 24, time.time()
LENGTH, AT, SHARDS = int(os.environ.get("LENGTH", 230)), 90, int(os.environ.get("SHARDS", 2))
LE = ["0.1", "1", "+Inf"]
def page(path):
    now = time.time(); n = int(path[1:]); v = int((now - T0) * 100) + 100000
    out = f"load 1\nreq_total {v}\n" + "".join(f'lat_bucket{{le="{le}"}} {v}\n' for le in LE)
    for c in range(10):
        period = SCRAPE * (.62 + c * .07); off = c * 1.13 + n * .717; at = (now - off) // period * period + off
        out += "".join(f'cpu_total{{c="{c}",m="{m}"}} {int((at - T0) * 100) + 100000} {round(at * 1000)}\n' for m in range(3))
    return out
def check(rig):
    rig.cluster("sum(rate(req_total[1m]))")
    address = rig.exporter(page)
    rules = [{"record": "job:lat_bucket:sum", "expr": "sum by (job, le) (lat_bucket)"}, {"record": "job:req_total", "expr": "sum by (job) (req_total)"}]
    if PLAIN:
        rules.append({"record": "node:req_seen" if CONTROL and FAULT == "none" else "node_req_seen", "expr": "req_total * 2"})
    rules = rig.file("rules.yml", {"groups": [{"name": "g", "interval": f"{SCRAPE}s", "rules": rules}]})
    def start(r):
        return rig.prometheus(r, {"global": {"external_labels": {"cluster": "eu", "__replica__": r}}, "rule_files": [rules],
            "remote_write": [{"url": rig.agents[0], "queue_config": {"min_shards": SHARDS, "max_shards": SHARDS}}],
            "scrape_configs": [{"job_name": "k", "scrape_interval": f"{SCRAPE}s", "static_configs": [{"targets": [address], "labels": {"instance": f"n{i}", "host": f"n{i}", "__metrics_path__": f"/{i}"}} for i in range(N)]}]})
    pair = [start("a")]; time.sleep(SCRAPE + 6 if FAULT != "none" else 0); pair.append(start("b")); began = time.time(); lags = []
    def run(to):
        while time.time() < began + to:
            time.sleep(3)
            r = ask(rig.engine, 'time() - min(timestamp(load))', max_lag=0, source="raw")
            if r.get("data", {}).get("result"): lags.append((time.time() - began, round(float(r["data"]["result"][0]["value"][1])) - SCRAPE))
    run(AT)
    last = points(result(rig.engine, 'load{host="n0"}[1m]', max_lag=0)[0])[-1][0]
    if last not in dict(points(result(pair[0].url, 'load{host="n0"}[2m]')[0])): pair.reverse(); names = "ba"
    else: names = "ab"  # pair[0] is now the leader.
    if CONTROL: pass
    elif FAULT == "restart": pair[0].terminate(); pair[0].wait(); pair[0] = start(names[0])
    elif FAULT == "pause": pair[0].send_signal(signal.SIGSTOP); time.sleep(SCRAPE * .85); pair[0].send_signal(signal.SIGCONT)
    run(LENGTH); lo, hi = began + 60, began + LENGTH - 45
    key = lambda m: tuple(sorted((k, v) for k, v in m.items() if k != "cluster"))
    def raw(url): return {key(s["metric"]): points(s) for s in result(url, '{__name__=~"load|.*_total|.*lat_bucket.*|up"}[20m]', max_lag=0)}
    a, b, got = (raw(u) for u in (pair[0].url, pair[1].url, rig.engine)); bad = collections.defaultdict(list); fam = collections.defaultdict(dict); passes = []; leads = collections.Counter()
    for k in {*a, *b}:
        m = dict(k); name = m["__name__"]; mine = got.get(k, []); ts = [t for t, _ in mine]; h = m.get("host")
        if name.endswith("_total"): bad["reset " + name] += [(h, round(q[0] - began)) for p, q in zip(mine, mine[1:]) if q[1] < p[1]]
        for t, _ in a.get(k, []) + b.get(k, []):
            i = bisect.bisect(ts, t)
            if lo < t < hi and not any(abs(x - t) <= SCRAPE * (1.3 if name == "cpu_total" else 1) + .05 for x in ts[max(0, i - 1):i + 1]): bad["uncovered " + name].append((h, round(t - began)))
        if name == "load":
            bad["close"] += [(h, round(y - began)) for x, y in zip(ts, ts[1:]) if lo < y < hi and y - x < SCRAPE * .9]
            of = {t for t, _ in a[k]}; passes += [int(y - began) // 20 * 20 for x, y in zip(ts, ts[1:]) if (x in of) != (y in of)]; leads["ab"[ts[-1] not in of]] += 1
        if "le" in m: fam[tuple(x for x in k if x[0] != "le")][m["le"]] = {p for p in mine if lo < p[0] < hi}
    for k, f in fam.items():
        m = dict(k); bad["torn " + m["__name__"]] += [(m.get("host"), t) for t in {round(t - began) for t, _ in set.union(*f.values()) - set.intersection(*f.values())}]
    print("worst lateness by 20 s:", [(w, max(l for t, l in lags if t // 20 * 20 == w)) for w in sorted({int(t // 20 * 20) for t, _ in lags})])
    print("changes of sender by 20 s:", sorted(collections.Counter(passes).items()), "last senders", dict(leads))
    for what, some in sorted(bad.items()):
        if some: print(what, len(some), sorted(some, key=lambda x: x[1])[::max(1, len(some) // 10)])
    late = max(l for t, l in lags if t > AT + 50)
    return late > 20 or any(v for w, v in bad.items() if w != "close") or len([x for x in bad["close"] if x[1] > AT + 50]) > 2, f"{FAULT}: {sum(map(len, got.values()))} samples, worst lateness at the end {late}"
main(check)
