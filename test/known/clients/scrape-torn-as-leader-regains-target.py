#!/usr/bin/env python3
"""The leader a fails two scrapes of a target, and b's are stored meanwhile. The end of b's batch falls inside the histogram, as Prometheus's
default queue sends it, and a's next good scrape arrives between the two parts. Nobody dies, and every request gets a 2xx. The first part is
stored and the second is dropped, so a p99 of 5 ms reads far more, for good. rigs/pair.py lose shows the same with two real servers.

Takes about 20 s. Needs TERRACE, and no root. With `control`, b's scrape is sent whole."""
import math, time
from common import *

BOUNDS = ["+Inf", "10", "2.5", "0.5", "0.1", "0.025", "0.005"][::-1]
P99 = "histogram_quantile(0.99, sum by (le) (rate(request_seconds_bucket[1m])))"


def check(rig):
    rig.cluster(P99)
    start = int(time.time()) // 15 * 15 - 600

    def send(replica, t, bounds, up=None, stale=False):
        requests = int(100 * (t - start) + 500 * (1 + math.sin((t - start) / 15)))  # from 67 to 133 a second
        target = {"instance": "web-1", "job": "app", "__replica__": replica}
        remote_write(rig.agents[0], [(dict(target, __name__="request_seconds_bucket", le=le), [(t, STALE if stale else requests)]) for le in bounds]
                     + [(dict(target, __name__="up"), [(t, up)])] * (up is not None))
    late = None
    for n in range(40):
        t = start + 15 * n + 1
        if n % 12 in (6, 7):
            send("a", t, BOUNDS if n % 12 == 6 else [], up=0, stale=True)
        else:
            send("a", t, BOUNDS, up=1)
        if late:
            late = send("b", late, BOUNDS[3:], up=1)
        if n % 12 == 7 and not CONTROL:
            send("b", t + 12, BOUNDS[:3])
            late = t + 12
        elif n >= 2:
            send("b", t + 12, BOUNDS, up=1)
    rig.settle()
    answer = ask(rig.engine, P99, start=start + 60, end=start + 570, step=15)
    values = [v for _, v in points(answer["data"]["result"][0])]
    print(answer["terrace"], [round(v, 4) for v in values])
    wrong = sum(not v <= 0.005 for v in values)
    return wrong > 0, f"expected a p99 under 0.005 at all {len(values)} steps; got {wrong} above, up to {max(values):.4g}"


main(check)
