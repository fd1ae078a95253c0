#!/usr/bin/env python3
"""Only the raw node's clock is an hour ahead. Its answers state an as_of an hour ahead, so they lack writes acknowledged before it (A4),
and an agent with the right time acknowledges a sample 50 minutes ahead (W3). With `behind` it is an hour behind: every write gets 503, and status names no problem (T3).
10 s, or 100. Needs gcc and ptrace; only its own process's clock changes."""
from clocks import *


def scene(c):
    with_clocks(c)
    c.lay_out().start()
    send = lambda host, t: write(c.agents[0], [({"__name__": "m", "host": host}, [(t, 1)])])[0]
    t = now()
    until(lambda: send("a", t) == 204, 20, "a write")
    if "behind" in sys.argv:
        until(lambda: c.install("default", "sum(m)")[0] == 0, 30, "the install")
        c.raws[0].set_clock(0 if CONTROL else -3600)
        taken = until(lambda: send("a", now()) == 204, 90)
        problems = [line for line in terrace("status", "--url", c.engines[0].url)[1].splitlines() if line.startswith("Problem")]
        return not taken and not problems, "writes are taken: %s; status has the problems %s" % (bool(taken), problems)
    c.raws[0].set_clock(0 if CONTROL else 3600)
    answer = ask(c.raws[0], "count(m)", time=t / 1000 + 1)[1]
    time.sleep(3)
    sent = time.time()
    until(lambda: send("b", t) == 204, 20, "a write")
    lead, future = answer["terrace"]["as_of"] - sent, send("c", now() + 50 * 60_000)
    return lead > 30 or future == 204, "an answer lacks a write of %.0f s before its as_of; a sample 50 minutes ahead got %d" % (lead, future)


run(scene)
