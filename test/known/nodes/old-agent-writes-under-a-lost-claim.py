#!/usr/bin/env python3
"""An agent of 3e0808c claims a host after a backup. The store, the catalog and the aggregator then go back to it. Summaries must have that host's writes.

Takes about 4 minutes. With `control` the agent is restarted after the restore.
"""
from byhand import *

QUERY = "sum(count_over_time(m[15s]))"


def scenario(folder):
    cluster = Cluster(folder, "s c e g w")
    cluster.programs["w"], core = os.environ["SECOND_RELEASE"], ("s", "c", "g")

    def beat(hosts, seconds):
        for _ in range(seconds // 2):
            for host in hosts:
                cluster.write("w", {"__name__": "m", "host": host}, [(time.time(), 1)])
            time.sleep(2)

    cluster.up(*cluster.addresses)
    beat("a", 12)
    must("plan", "install", "--url", cluster.url("e"), query_file(f"{folder}/q.yaml", QUERY, history="1h"))
    must("wait", "--url", cluster.url("e"))
    cluster.stop(*core)
    for name in core:
        shutil.copytree(f"{folder}/{name}", f"{folder}/backup/{name}")
    cluster.up(*core)
    beat("ab", 14)
    cluster.stop(*core)
    for name in core:
        shutil.rmtree(f"{folder}/{name}")
        shutil.copytree(f"{folder}/backup/{name}", f"{folder}/{name}")
    cluster.up(*core)
    if CONTROL:
        cluster.restart("w", os.environ["SECOND_RELEASE"])
    wrong = []
    for _ in range(5):
        beat("ab", 30)
        at = int(time.time()) // 15 * 15 - 30
        planned, stored = ask(cluster.url("e"), QUERY, time=at), ask(cluster.url("e"), QUERY, time=at, source="store")
        if planned.ok and planned.value != stored.value:
            wrong.append(f"{planned} for {stored.value}")
    return wrong, "each answer as in the store", wrong or "so it is"


play(scenario)
