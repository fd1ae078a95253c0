#!/usr/bin/env python3
"""On Cortex, a host with a native histogram writes through two agents, as behind a balancer. One agent is killed in a write, and stays down.

A host that only ever used the other agent must not be refused. Takes about 90 seconds. With `control` the shared series is a float.
"""
import itertools, threading
from byhand import *


def scenario(folder):
    cluster, numbers, stop, waits = Cluster(folder, "s c e g w1 w2", cortex=True), itertools.count(1), threading.Event(), [0]
    cluster.up("s")
    cluster.up("c", "e", "g", "w1", "w2")
    first, second = (cluster.url(name) + "/api/v1/write" for name in ("w1", "w2"))

    def shared():
        n = next(numbers)
        return [({"__name__": "latency", "host": "web"}, [(time.time(), n if CONTROL else ([(0, 1)], [n]))])]

    def alone():
        while not stop.wait(0.5):
            began = time.time()
            write(second, [({"__name__": "heartbeat", "host": "alone"}, [(began, 1)])], 150)
            waits.append(time.time() - began)

    def balanced():
        while push(first, last := shared())[0] == 204:
            pass
        write(second, last, 150)
        for _ in range(3):
            write(second, shared(), 150)

    for url in first, second, first, second:
        write(url, shared())
    other = threading.Thread(target=alone)
    other.start()
    for _ in range(4):  # The kill must meet a write.
        sender = threading.Thread(target=balanced)
        sender.start()
        time.sleep(2 + random.random())
        cluster.processes["w1"].process.kill()
        sender.join()
        time.sleep(2)
        if max(waits) > 15:
            break
        cluster.up("w1")
    stop.set()
    other.join()
    return max(waits) > 15, "the other host's writes go on", f"one of them took {max(waits):.0f} s"


play(scenario)
