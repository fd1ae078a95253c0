#!/usr/bin/env python3
"""An upgrade says "Carrying over 2 queries", and carries none. About 2 minutes.

The new nodes were started before `terrace upgrade`, which docs/tasks/upgrade.md allows: "stop all nodes and take that step now".
Nobody installed anything, but an open dashboard refreshed meanwhile, so the automatic plan made a generation. The control has no dashboard open.
"""
from harness import *


def scene(folder):
    data, bucket = f"{folder}/old", minio(folder)("terrace")
    sample = lambda: [({"__name__": "m", "host": f"h{i}"}, steady(1, time.time() - 600, time.time())) for i in range(20)]
    old = up(data, *SMALL, program=os.environ["RELEASE3"])
    write(old.agents[0], sample())
    install(old.url, folder, "sum(m)", "max(m)", program=os.environ["RELEASE3"])
    old.stop()
    c = Cluster(folder, bucket=bucket, raw_flags=["--logs", "1"])
    for _ in range(9):
        write(c.agents[0].write, sample())
        now = int(time.time()) // 15 * 15
        if not CONTROL:
            ask(c.url, "sum(m)", start=now - HOUR, end=now, step=15, draw="true")
        time.sleep(5)
    for node in reversed(c.nodes()):
        node.stop()
    code, output = command("upgrade", "--store", bucket, data)
    say(output)
    if code:
        return "quer" not in output, "an upgrade, or a refusal that names the queries", output[-200:]
    for node in c.nodes():
        node.start()
    for node in c.nodes():
        node.ready()
    say(command("wait", "--url", c.url, "--timeout", "1m")[1], must("status", "--url", c.url))
    exported = must("plan", "export", "--url", c.url)
    return "max(m)" not in exported, "both queries installed", repr(exported)


play(scene)
