#!/usr/bin/env python3
"""A sample that is stamped 2 minutes ahead is acknowledged, and a restore takes it. Before its agent has sent it again,
another agent acknowledges a second value, which stays. Takes about 40 s. With `control` the sample is stamped with the present."""
from nodes import *

M = {"__name__": "m", "host": "web"}


def scene(c, control):
    c.start()
    engine, (a, b) = c.engines[0], c.agents
    for agent in (a, b):
        agent.write((M, [(now(), 0.0)]))
        time.sleep(1)
    c.raw.stop().back_up()
    c.raw.start().ready()
    time.sleep(4)
    at = now() + (0 if control else 120_000)
    a.write((M, [(at, 1.0)]))
    print("before the restore the rival gets", b.send([(M, [(at, 2.0)])])[0])
    time.sleep(2)
    a.stop()
    c.raw.kill().restore()
    c.raw.start().ready()
    time.sleep(4)
    codes = []
    for _ in range(4):
        codes.append(b.send([(M, [(at, 2.0)])], timeout=8)[0])
        time.sleep(1)
    a.start()
    ask = lambda: engine.ask("m", source="raw", time=at / 1000)
    until(lambda: ask()["status"] == "success", 90, "raw reads")
    got = list(points(ask()).values())
    return got != [1.0], f"the rival got {codes}; expected the first value, 1; got {got}, warnings {ask().get('warnings')}"


main(scene)
