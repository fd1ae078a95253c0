#!/usr/bin/env python3
"""Raw nodes and controllers that were added by docs/tasks/grow.md do not stand in for the first. About 2 minutes.

A fleet on a bucket grows from one core machine to three. "Running machines need no restart." Then core1 is stopped, as for a
restart "without an outage". The control restarts the agent's machine after the growth.
"""
from harness import *


def scene(folder):
    url, hosts = minio(folder), {name: address() for name in ("core1", "core2", "core3", "web")}

    def describe(*cores):
        machines = [dict(name=n, address=hosts[n], run=dict(raw=1, controller=1, engine=1, aggregator=1)) for n in cores]
        with open(f"{folder}/fleet.yaml", "w") as file:
            json.dump(dict(store=dict(bucket=url("terrace"), logs=4), machines=machines + [dict(name="web", address=hosts["web"], run=dict(agent=1))],
                           roles=dict(raw=dict(flags={"max-memory": "1GiB"}), engine=dict(flags=dict(disk="2GiB")), aggregator=dict(flags=dict(disk="1GiB")))), file)
    start = lambda name: Up(f"{folder}/{name}", "--fleet", f"{folder}/fleet.yaml", "--machine", name, verb="start")
    sample = lambda: [({"__name__": "m", "host": f"h{i}"}, [(time.time(), 1)]) for i in range(16)]
    describe("core1")
    core1, web = start("core1"), start("web")
    core1.ready(), web.ready()
    write(web.agents[0], sample())
    describe("core1", "core2", "core3")
    core2, core3 = start("core2"), start("core3")
    core2.ready(), core3.ready()
    owners = lambda: command("store", "status", "--url", f"http://{hosts['core2']}:8500")[1]
    until("the new raw nodes' share", lambda: write(web.agents[0], sample()) or "core2" in (o := owners()) and "core3" in o, 120, 1)
    if CONTROL:
        web.stop()
        web = start("web").ready()
    write(web.agents[0], sample())
    say(owners())
    core1.stop()
    until("the handover", lambda: "core1" not in (o := owners()) and "no answer" not in o)
    say(owners())
    last = []
    taken = until(None, lambda: last.append(push(web.agents[0], sample())) or last[-1][0] == 204, 75)
    say(command("status", "--url", core2.url)[1])
    return not taken, "writes, since two raw nodes serve every log", "writes" if taken else f"for 75 s only {last[-1][0]} {last[-1][1][:300].decode()}"


play(scene)
