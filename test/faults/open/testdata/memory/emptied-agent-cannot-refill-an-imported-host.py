#!/usr/bin/env python3
"""With certificates, an agent that got a new disk no longer fetches back its OWN samples of a host that it did not write first.
A later restore loses them. Takes 3 minutes. The control leaves the agent its disk.
With LATER=630, all the lost samples are from over 10 minutes after the import and the move."""
from certified import *

def scene(folder):
    c, now = Certified(folder), int(time.time())
    retired, agent, other = c.agents
    one = lambda host, times, name="m": [({"__name__": name, "host": host}, [(t, 1) for t in times])]
    blocks(folder + "/old", one("imported", [now - DAY]) + one("imported-balanced", [now - DAY]))
    must("import", folder + "/old", "--url", c.rawpeer, *c.admin)
    write(retired.write, one("moved", [now - 900]))
    retired.stop()
    hosts = ["plain", "imported", "moved", "imported-balanced"]

    def send(times):
        write(other.write, one("imported-balanced", times, "other"))
        write(agent.write, [s for host in hosts for s in one(host, times)])
    time.sleep(int(os.environ.get("LATER", 0)))
    now = int(time.time())
    send([now - 11])
    must("backup", folder + "/raw0/store", folder + "/backup")
    send([now - i / 10 for i in range(100, 0, -1)])
    agent.kill()
    if not CONTROL:
        shutil.rmtree(agent.data)
    agent.start().ready()
    for i in range(20):
        send([now + i])
        time.sleep(1)
    c.raw.stop()
    must("restore", "--replace", folder + "/backup", folder + "/raw0/store")
    c.raw.start().ready()
    say(must("store", "clear-gap", "--url", c.rawpeer, *c.admin, "--all", "--give-up", retired.name))
    answer = answered(c.url, "count_over_time(m[40500ms])", time=now + 30)
    got = {s["metric"]["host"]: int(s["value"][1]) for s in answer.result}
    return got != dict.fromkeys(hosts, 120), "120 samples of each host", f"{got}, warnings {answer.warnings}"
play(scene)
