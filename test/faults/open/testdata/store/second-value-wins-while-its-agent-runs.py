#!/usr/bin/env python3
"""After a restore, a second value at another agent replaces an acknowledged one, though the first one's agent runs all along.
By default the store's disk is lost, and that agent joined after the backup. With "ahead", restore --replace knows the agent, and the sender's clock is 2 minutes fast.
About 40 s. control: the backup knows the agent, and the sample is not ahead."""
import shutil
from harness import *
AHEAD = "ahead" in sys.argv


def scene(c):
    c.lay_out(agents=2, engines=0, aggregators=0, controllers=0, raw=["--logs=4"]).start()
    raw, (first, second), backup = c.raws[0], c.agents, c.folder + "/backup"
    send = lambda agent, t, v: write(agent, [({"__name__": "m", "host": "h"}, [(t, v)])])[0]
    for agent in [second] + [first] * (AHEAD or CONTROL):
        until(lambda: send(agent, now() - 600000, 0) == 204, 30, "a write")
    must("backup", raw.data + "/store", backup)
    t = now() + 120000 * (AHEAD and not CONTROL)
    until(lambda: send(first, t, 1) == 204, 30, "the first value")
    raw.stop()
    if not AHEAD:
        shutil.rmtree(raw.data)
    must("restore", *["--replace"] * AHEAD, backup, raw.data + "/store")
    raw.start().ready()
    status = until(lambda: (lambda s: s in (204, 400) and s)(send(second, t, 2)), 60, "an answer to the second value")
    time.sleep(35)
    stored = ask(raw, "m", time=t / 1000, draw="true")[1]["data"]["result"][0]["value"][1]
    return stored != "1", "the second value got %d, and the store has %s where 1 was acknowledged" % (status, stored)


run(scene)
