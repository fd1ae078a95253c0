"""After a restore, a round of an HA pair counts twice for good, if the follower's sample comes before the leader's resend. It takes about three minutes.

The pair scrapes every two hours, ten minutes apart, and each replica has its own agent. A restore loses the leader's last round, and its agent
starts a little after the raw node. The follower's round comes in between. Each round must count once when the gap is mended.
With `control` the leader's agent stays up, and resends first.
"""
from harness import *
INTERVAL, ROUNDS = 2 * HOUR, 9


def scene(folder):
    cluster = Cluster(folder, agents=2)
    last = int(time.time()) + 40

    def scrape(replica, ago):
        at = last - ago * INTERVAL - (600 if replica == "a" else 0)
        write(cluster.agents[replica == "b"].write, [({"__name__": name, "job": "billing", "instance": "db-1", "__replica__": replica}, [(at, 1)]) for name in ("up", "invoices")])
    for ago in range(ROUNDS - 1, 0, -1):
        scrape("a", ago)
        scrape("b", ago)
    must("backup", cluster.store, f"{folder}/backup")
    scrape("a", 0)

    cluster.raw.stop()
    if not CONTROL:
        cluster.agents[0].stop()
    must("restore", "--replace", f"{folder}/backup", cluster.store)
    cluster.raw.start().ready()
    if time.time() > last - 20:
        raise Harness("the restore took too long")
    time.sleep(last - time.time())
    scrape("b", 0)
    if not CONTROL:
        cluster.agents[0].start()
    cleared, output = clear_gaps(cluster.raw.url)
    if not cleared:
        raise Harness(output)
    got = answered(cluster.url, "sum_over_time(invoices[1d])")
    return got.value != ROUNDS, f"{ROUNDS}", got


play(scene)
