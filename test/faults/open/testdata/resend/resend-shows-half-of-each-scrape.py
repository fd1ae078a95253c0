#!/usr/bin/env python3
"""Each scrape has 1,000 series of errors and 1,000 of requests, at a ratio of 0.01. After a restore the agent resends an hour by series, in many records,
so a graph shows ratios that no set of whole writes gives (A14, W9). About 40 s. control: the graph is drawn while the same scrapes are first written."""
from harness import *


def scene(c):
    c.lay_out().start()
    raw, engine, backup, start = c.raws[0], c.engines[0], c.folder + "/backup", now() // 1000 * 1000 - 3600000
    seen = set()

    def scrape(times):
        series = [({"__name__": m, "host": "h", "i": str(i)}, [(t, v) for t in times]) for m, v in (("errors", 1), ("requests", 100)) for i in range(1000)]
        until(lambda: write(c.agents[0], series)[0] == 204, 60, "a write")

    def draw():
        status, a = ask(engine, "sum(errors) / sum(requests)", start=start / 1000 + 3000, end=start / 1000 + 3015, step=15, draw="true")
        seen.update(v for s in a["data"]["result"] for _, v in s["values"]) if status == 200 else None
    scrape([start - 600000])
    must("backup", raw.data + "/store", backup)
    if CONTROL:
        c.every(0.01, draw)
    for t in range(start, start + 3500000, 60000):
        scrape(range(t, t + 60000, 15000))
    if not CONTROL:
        raw.stop()
        must("restore", "--replace", backup, raw.data + "/store")
        raw.start().ready()
        c.every(0.01, draw)
        time.sleep(2)
        scrape([now()])
    until(lambda: "0.01" in seen, 90, "the whole graph")
    return len(seen) > 1, "ratios drawn: %s" % sorted(round(float(v), 4) for v in set(seen))


run(scene)
