#!/usr/bin/env python3
"""The store and one agent are restored from backups of the same moment, as when they share a machine. The controller runs on.
The agent signs that it has sent everything, and the hole is served with no warning.
Takes about 60 s. With `control` the agent's disk is emptied instead, and answers warn."""
from nodes import *

QUERY = "sum by (host) (count_over_time(m[5m]))"


def scene(c, control):
    c.start()
    engine, machine, sent = c.engines[0], [c.agents[1], c.raw], []

    def live(seconds):
        for _ in range(seconds):
            sent.append(now())
            for i, agent in enumerate(c.agents):
                agent.write(({"__name__": "m", "host": f"web-{i}"}, [(sent[-1], 1.0)]))
            time.sleep(1)

    live(2)
    c.install(QUERY, history="1h")
    c.wait()
    for n in machine:
        n.stop().back_up()
    for n in reversed(machine):
        n.start().ready()
    live(15)
    for n in machine:
        n.kill().restore()
    if control:
        c.agents[1].wipe()
    for n in reversed(machine):
        n.start()
    time.sleep(5)
    until(lambda: engine.ask(QUERY, source="raw")["status"] == "success", 90, "raw reads")
    live(3)
    c.wait(30, must=False)
    answer = engine.ask(QUERY, source="raw")
    got = {k[0]: v for k, v in points(answer).items()}
    print("default answer:", engine.ask(QUERY), "\nproblems:", c.status().get("problems"))
    print(*[l for l in c.controllers[0].log().splitlines() if "raw store" in l and "Cannot" not in l], sep="\n")
    return (answer["status"] == "success" and not answer.get("warnings") and got.get("host=web-1") != len(sent),
            f"expected {len(sent)} for each host, or a warning; got {got}, {answer.get('warnings')}, {answer.get('error')}")


main(scene)
