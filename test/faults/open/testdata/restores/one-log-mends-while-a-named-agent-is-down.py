#!/usr/bin/env python3
"""An agent that the backup knows is down, and named by clear-gap. Is a query for its newer hosts refused? About 3 minutes.

On a bucket each log has a roster of its own. In the control, all the hosts are in the backup.
"""
from harness import *


def scene(folder):
    bucket, now = minio(folder), int(time.time())
    c = Cluster(folder, bucket=bucket("store"))
    hosts = lambda count, *span: [({"__name__": "m", "host": f"h{i}"}, steady(1, *span)) for i in range(count)]
    write(c.agents[0].write, hosts(4 if CONTROL else 1, now - 3000, now - 1801))
    must("backup", c.store, f"{folder}/backup")
    write(c.agents[0].write, hosts(4, now - 1800, now))
    exprs = [f'count_over_time(m{{host="h{i}"}}[2h])' for i in range(4)]
    whole = [answered(c.url, expr).value for expr in exprs]
    c.agents[0].kill()
    c.raw.stop()
    must("restore", "--replace", f"{folder}/backup", c.store)
    c.raw.start().ready()
    time.sleep(140)
    if "agent0" not in command("store", "clear-gap", "--url", c.raw.url, "--all", "--dry-run")[1]:
        raise Harness("nothing waits for agent0")
    answers = [ask(c.url, expr) for expr in exprs]
    say(time.time(), [(a.terrace, a.warnings) for a in answers])
    return any(a.ok and a.value != want for a, want in zip(answers, whole)), f"{whole}, or refusals", [str(a)[:45] for a in answers]


play(scene)
