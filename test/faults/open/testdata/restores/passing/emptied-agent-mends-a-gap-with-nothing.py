#!/usr/bin/env python3
"""An agent that loses its disk with the store must be named and given up, since it had the only copy. About 150 s.

docs/concepts/store.md: an agent "that lost its disk, and had yet to fetch them again" says so, and must be given up.
The control leaves the agent's disk alone.
"""
from harness import *


def scene(folder):
    c = Cluster(folder)
    now, agent, series = int(time.time()), c.agents[0], {"__name__": "m", "host": "a"}
    write(agent.write, [(series, [(now - 600, 1)])])
    must("backup", c.store, f"{folder}/backup")
    write(agent.write, [(series, [(now - 300 + i, 1) for i in range(100)])])
    agent.kill(), c.raw.stop()
    if not CONTROL:
        shutil.rmtree(agent.data)
    must("restore", "--replace", f"{folder}/backup", c.store)
    c.raw.start().ready(), agent.start().ready()
    a = until(None, lambda: (a := ask(c.url, "count_over_time(m[1h])", time=now)).ok and a, 150, 1)
    listing = must("store", "clear-gap", "--url", c.raw.url, "--all", "--dry-run")
    say(listing)
    return a and a.value != 101 and "agent0" not in listing, "101 samples, or a refusal until agent0 is given up", f"{a}; clear-gap names agent0: {'agent0' in listing}"


play(scene)
