#!/usr/bin/env python3
"""An agent is away while the store is replaced, and while the catalog is then lost and abandoned. It must take writes once it is back.

Takes about 90 seconds. With `control` the catalog is not lost.
"""
from byhand import *


def scenario(folder):
    cluster = Cluster(folder, "s c e g w1 w2")

    def order(host):
        return {"__name__": "orders", "host": host}, [(time.time(), 1)]

    cluster.up(*cluster.addresses)
    cluster.write("w1", *order("stays"))
    cluster.write("w2", *order("away"))
    cluster.stop("w2", "s")
    cluster.wipe("s")
    cluster.start("s")
    cluster.give("--replace-store")
    cluster.write("w1", *order("after-replacement"))
    if not CONTROL:
        cluster.stop("c")
        cluster.wipe("c")
        cluster.flags.clear()
        cluster.start("c")
        cluster.give("--abandon-catalog")
        cluster.write("w1", *order("after-abandon"))
    cluster.start("w2")
    taken = until(None, lambda: push(cluster.url("w2") + "/api/v1/write", [order("away")])[0] // 100 == 2, 45, 1)
    say("the agent says:", cluster.said("w2", "another cluster"))
    return not taken, "the agent takes a write within 45 seconds", "it does" if taken else "it does not"


play(scenario)
