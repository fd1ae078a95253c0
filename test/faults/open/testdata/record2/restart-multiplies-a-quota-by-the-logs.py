#!/usr/bin/env python3
"""A team that has been at its quota for over a minute gets a whole quota for each log when a raw node restarts (W6).

Its 64 hosts keep offering the same 16,000 series, against a quota of 1,000, and the store has the default 16 logs.
`control` has no restart. It needs $MINIO. Takes about 2 minutes.
"""
from harness import *


def scene(c):
    c.lay_out(engines=0, aggregators=0, controllers=0, raw=["--bucket=" + c.bucket(c.minio())]).start()
    must("store", "limits", "--url", c.raw_url, c.file("limits.yaml", "teams: {a: 1000}\n"))
    offer = lambda each: write(c.agents[0], [({"__name__": "m", "team": "a", "host": "h%d" % h, "i": str(i)}, [(now(), 1)]) for h in range(64) for i in range(each)])
    count = lambda: int(ask(c.raws[0], "count(m)")[1]["data"]["result"][0]["value"][1])
    offer(16)
    time.sleep(15)
    c.every(2, lambda: offer(250))
    time.sleep(65)
    before = count()
    if not CONTROL:
        c.raws[0].stop().start().ready()
    time.sleep(20)
    after = count()
    return after > before, "with a quota of 1,000 the team had %d series, and then %d" % (before, after)


run(scene)
