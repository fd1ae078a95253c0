#!/usr/bin/env python3
"""For groups of one series, `max by (device) (f) != sum by (device) (f)` has points. Prometheus, and source=store, have none.

The control has windows of 5m, whose samples are too few for the sliding kernels. About 15 s.
"""
from harness import *

VIA = {}
WINDOW = "5m" if CONTROL else "1h"
CALLS = [f"predict_linear(load[{WINDOW}], {ahead})" for ahead in (600, 3600, 14400)] + [f"deriv(load[{WINDOW}])"]
QUERIES = [f"max by (device) ({f}) != sum by (device) ({f})" for f in CALLS] + [f"max by (device) ({f}) > avg by (device) ({f})" for f in CALLS]


def scenario(s):
    s.start_prometheus()
    s.start("--agents=1", "--aggregators=1", "--engines=1")
    now, draw = int(time.time()) // 60 * 60, random.Random(1)
    for n in range(int(os.environ.get("SERIES", 40))):
        free, samples = (n + 1) * 2**30, []
        for t in range(now - 7500, now, 15):
            free -= 4096 * draw.randrange(200 + n)
            samples.append((t + draw.randrange(400, 420) / 1000, float(free)))
        own = {"host": f"h{n % 4}", "device": str(n)}
        s.write([({"__name__": "disk_free_bytes", **own}, samples), ({"__name__": "load", **own}, [(t, round(draw.random() * 8, 2)) for t, _ in samples])])
    form, wrong = {"start": now - 3600, "end": now - 60, "step": 60}, []
    for planned in False, True:
        if planned:
            s.install(*[{"expr": q, "history": "2h"} for q in QUERIES])
        for q in QUERIES:
            got, want = ask(s.url, q, **form), points(ask(s.prometheus, q, **form)).keys()
            if got["status"] != "success" or points(ask(s.url, q, source="store", **form)).keys() != want:
                raise HarnessError(f"{q} failed, or source=store differs from Prometheus: {str(got)[:300]}")
            VIA[got["terrace"]["source"], got["terrace"].get("via")] = VIA.get((got["terrace"]["source"], got["terrace"].get("via")), 0) + 1
            if points(got).keys() != want:
                wrong.append(f"{q}, from {got['terrace']['source']} with an error of {got['terrace']['error']['relative']}: expected {len(want)} points, got {len(points(got))}")
    print("\n".join(wrong), VIA)
    return bool(wrong), f"{len(wrong)} of {2 * len(QUERIES)} answers have other points than Prometheus's"


main(scenario)
