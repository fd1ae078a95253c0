#!/usr/bin/env python3
"""An agent is stopped and removed. The cluster is then stopped, and the store's folder is copied to another disk. Answers must not warn.

Takes about 90 s. With `control` the folder stays.
"""
from byhand import *


def scenario(folder):
    cluster = Cluster(folder, "s c g e w1 w2")
    cluster.up(*cluster.addresses)

    def beat(agent):
        cluster.write(agent, {"__name__": "m", "host": agent}, [(time.time(), 1)])

    beat("w1")
    beat("w2")
    install(cluster.url("e"), folder, "sum(m)", history="1h")
    cluster.stop("w1")
    until("the agent's removal", lambda: command("node", "remove", "--url", cluster.url("e"), "w1")[0] == 0, 90, 2)
    time.sleep(15)
    beat("w2")
    rest = "s c g e w2".split()
    cluster.stop(*reversed(rest))
    if not CONTROL:
        shutil.copytree(f"{folder}/s", f"{folder}/new")
        shutil.rmtree(f"{folder}/s")
        os.rename(f"{folder}/new", f"{folder}/s")
    cluster.up(*rest)
    answer = cluster.settled("sum(count_over_time(m[1h]))", 40)
    return answer.value != 3 or answer.warnings, "3, with no warning", f"{answer} {answer.warnings}"


play(scenario)
