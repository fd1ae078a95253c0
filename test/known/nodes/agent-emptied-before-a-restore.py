#!/usr/bin/env python3
"""The store and an agent die, and the agent starts empty. Store and catalog are then restored. No answer may lack that agent's writes unsaid.

Takes about 90 s. With `control` the agent keeps its disk.
"""
from byhand import *


def scenario(folder):
    cluster = Cluster(folder, "s c g e w")
    cluster.up(*cluster.addresses)
    cluster.write("w", {"__name__": "m", "host": "a"}, [(time.time(), 1)])
    time.sleep(7)
    for name in "sc":
        cluster.processes[name].process.send_signal(signal.SIGSTOP)
        shutil.copytree(f"{folder}/{name}", f"{folder}/backup/{name}")
        cluster.processes[name].process.send_signal(signal.SIGCONT)
    time.sleep(3)
    cluster.write("w", {"__name__": "m", "host": "a"}, [(time.time(), 1)])
    cluster.stop("w", "s")
    if not CONTROL:
        shutil.rmtree(f"{folder}/w")
    cluster.start("w")
    time.sleep(10)
    cluster.stop(*"egc")
    for name in "sc":
        shutil.rmtree(f"{folder}/{name}")
        shutil.copytree(f"{folder}/backup/{name}", f"{folder}/{name}")
    cluster.up(*"scge")
    answer = cluster.settled("sum(count_over_time(m[1h]))", 40)
    return answer.value != 2 and not answer.warnings, "2, or a warning", answer


play(scenario)
