#!/usr/bin/env python3
"""An agent is stopped and removed before a backup. After a restore, the gap waits for it. 20 s. control: it never wrote."""
from harness import *


def scene(c):
    raw = c.lay_out(agents=2).start().raws[0]
    gone = c.agents[1]
    for agent in c.agents[:1] if CONTROL else c.agents:
        until(lambda: write(agent, [({"__name__": "m", "host": agent.id}, [(now(), 1)])])[0] == 204, 30, "a write")
    gone.stop()
    if not CONTROL:
        must("node", "remove", gone.id, "--url", c.engines[0].url)
    store, backup = os.path.join(raw.data, "store"), os.path.join(c.folder, "backup")
    must("backup", store, backup)
    raw.stop()
    must("restore", "--replace", backup, store)
    raw.start().ready()
    time.sleep(15)
    awaited = gone.id in must("store", "status", "--url", raw.url)
    return awaited, "the gap %s for %s" % ("waits" if awaited else "does not wait", gone.id)


run(scene)
