#!/usr/bin/env python3
"""A cluster is upgraded from 3e0808c, and its engine goes back. It must serve a new plan.

Takes about 90 seconds. With `control` the aggregator and the agent are not upgraded.
"""
from byhand import *


def scenario(folder):
    old, at = os.environ["SECOND_RELEASE"], int(time.time()) // 60 * 60 - 60
    cluster = Cluster(folder, "s c e g w", old)
    cluster.up(*cluster.addresses)
    cluster.write("w", {"__name__": "orders", "host": "web"}, steady(7, at - 600, at))
    install(cluster.url("e"), folder, "sum(orders)")
    for name in "sce" if CONTROL else "scegw":
        cluster.restart(name)
    must("wait", "--url", cluster.url("e"), "--timeout", "1m")
    say("after the upgrade:", ask(cluster.url("e"), "sum(orders)", time=at, source="summary"))
    cluster.restart("e", old)
    cluster.write("w", {"__name__": "refunds", "host": "web"}, steady(3, at - 600, at))
    install(cluster.url("e"), folder, "sum(refunds)", wait=False)
    code, output = command("wait", "--url", cluster.url("e"), "--timeout", "45s")
    answer = ask(cluster.url("e"), "sum(refunds)", time=at, source="summary")
    say("the engine says:", cluster.said("e", "format version"))
    return code or answer.value != 3, "terrace wait exits 0, and 3 from summaries", f"exit {code} ({output.strip()[-300:]}), and {answer}"


play(scenario)
