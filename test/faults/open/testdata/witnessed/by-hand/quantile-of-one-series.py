#!/usr/bin/env python3
"""The rank of a p99 lies on a bucket's edge at every step. For services with one host, each route must give Prometheus's answer. About a minute."""
from witness import *

SUMS = ["sum by (service, le) (rate(wait_bucket[1m]))", "sum by (service, le) (rate(wait_bucket[5m]))", "sum by (service, le) (increase(wait_bucket[5m]))",
        "sum by (service, le) (rate(wait_bucket[1h]))", "sum by (service, le) (irate(wait_bucket[2m]))", "sum without (host) (rate(wait_bucket[2m]))",
        'sum by (le) (rate(wait_bucket{service="s1"}[5m]))', "sum by (service, le) (increase(wait_bucket[10m]))"]


def scene(folder):
    f, dice, now, differing = Fleet(folder, False), random.Random(1), int(time.time()), {}
    for host in range(14):
        slow = list(itertools.accumulate(dice.randrange(1, 4) for _ in range(720)))
        times = [now - 3 * HOUR + 15 * i + dice.randrange(40) / 1000 for i in range(720)]
        f.send(host % 6, [({"__name__": "wait_bucket", "host": f"h{host}", "service": f"s{min(host, 10)}", "le": le}, [(t, share * (1000 + n)) for t, n in zip(times, slow)])
                          for le, share in [("0.25", 99), ("0.5", 99), ("1.0", 100), ("+Inf", 100)]])
    exprs = [f"histogram_quantile(0.99, {total})" for total in SUMS]
    install(f.url, folder, *exprs, history="90m")
    span = dict(start=now // 60 * 60 - HOUR, end=now // 60 * 60 - 60, step=15)
    points = lambda a: {(s["metric"].get("service"), t): float(v) for s in a.result for t, v in s["values"] if s["metric"].get("service") != "s10"}
    for expr in exprs:
        want = points(answered(f.oracle, expr, **span))
        for route, url, source in [(source, f.url, source) for source in ("summary", "raw", "store")] + [("raw node", f.raws[0].url, "")]:
            got = points(answered(url, expr, source=source, **span))
            wrong = sum(abs(got.get(key, 9) - v) > 1e-6 for key, v in want.items())
            say(expr, route, wrong, "of", len(want), "differ")
            if wrong:
                differing[expr, route] = wrong
    return differing, "no point to differ", differing or "none"


play(scene)
