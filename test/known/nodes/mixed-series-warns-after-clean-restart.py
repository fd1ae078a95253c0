#!/usr/bin/env python3
"""On Cortex, 3e0808c takes series that change between floats and native histograms. The cluster is upgraded, and Cortex is restarted cleanly.

Every sample is there, so answers must not warn. Takes about 90 seconds. With `control` all samples are histograms.
"""
from byhand import *

QUERY = "sum(count_over_time(latency[4h]))"


def scenario(folder):
    cluster, nodes = Cluster(folder, "s c e g w", os.environ["SECOND_RELEASE"], cortex=True), ["c", "e", "g", "w"]
    cluster.up("s")
    # Before its first block, a start of Cortex compacts everything. One that has run for some hours does not.
    write(cluster.url("s") + "/api/v1/push", [({"__name__": "before"}, [(time.time() - 30, 1)])])
    if http(cluster.url("s") + "/ingester/flush?wait=true&tenant=fake", timeout=120)[0] // 100 != 2:
        raise Harness("Cortex wrote no block")
    cluster.up(*nodes)
    chance, start, total = random.Random(1), int(time.time()) - 3 * 3600, 0
    for n in range(30):
        points = [(start + 15 * k, 0 if not CONTROL and chance.random() < 0.2 else ([(0, 1)], [k + 1])) for k in range(400 + n)]
        cluster.write("w", {"__name__": "latency", "host": "web", "n": str(n)}, points)
        total += len(points)
    cluster.write("w", {"__name__": "heartbeat", "host": "web"}, [(time.time(), 1)])
    for name in nodes:
        cluster.restart(name)
    say("after the upgrade:", cluster.settled(QUERY, 5))
    cluster.restart("s")
    time.sleep(5)
    answer = cluster.settled(QUERY, 15)
    return answer.value != total or answer.warnings, f"{total} samples, and no warning", f"{answer} {answer.warnings}"


play(scenario)
