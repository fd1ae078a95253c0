#!/usr/bin/env python3
"""After a raw node's pause, its answers state an as_of that is older than max_lag, with no warning. No clock is wrong. About 90 s.

It takes the engines' calls that waited in its sockets for calls from slow clocks. The control has no pause.
"""
from harness import *


def scene(folder):
    c = Cluster(folder)
    write(c.agents[0].write, [({"__name__": "m", "host": "a"}, [(time.time(), 1)])])
    if not CONTROL:
        c.raw.signal(signal.SIGSTOP)
        time.sleep(80)
        c.raw.signal(signal.SIGCONT)
    time.sleep(5)
    asked = time.time()
    a = answered(c.raw.url, "m")
    age = asked - a.terrace["as_of"]
    return age > 60, "an as_of within max_lag, which is 60 s", f"{a}, {age:.0f} s old"


play(scene)
