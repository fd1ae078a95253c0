#!/usr/bin/env python3
"""A team has 99 series of a quota of 100, in 4 logs. Just after the raw node's restart it sends 300 more. 35 s. control: no restart."""
from harness import *
def scene(c):
    raw = c.lay_out(raw=["--logs=4"]).start().raws[0]
    must("store", "limits", "--url", raw.url, c.file("limits.yaml", "teams: {b: 100}"))
    send = lambda ids: until(lambda: write(c.agents[0], [({"__name__": "m", "host": "h%d" % (i % 10), "i": str(i), "team": "b"}, [(now(), 1)]) for i in ids])[0] in (204, 400), 30, "a write")
    send(range(99))
    time.sleep(25)
    if not CONTROL:
        raw.kill().start().ready()
    send(range(100, 400))
    count = int(ask(raw, "count(m)")[1]["data"]["result"][0]["value"][1])
    return count > 110, "the team has %d series, and a quota of 100" % count
run(scene)
