#!/usr/bin/env python3
"""An export has a backlog of 5 hours for a receiver that takes nothing out of order. Every sound sample must arrive. Up to 3 minutes.

usage: SECONDS | old | limit. With a number, a proxy before Prometheus refuses every sample for that long, and takes empty requests.
 With `old`, Prometheus already has the present, so it takes only the last hour. With `limit`, a Cortex has room for only 90 of the 100 series.
"""
from outside import *
CASE, SERIES, MINUTES = sys.argv[1], 100, 300


def check(rig):
    rig.store()
    agent = rig.agent()
    if CASE == "limit":
        url = rig.cortex(max_series_per_user=90).url
        push, query = url + "/api/v1/push", url + "/prometheus"
    else:
        query = rig.receiver("0s").url
        push = query + "/api/v1/write"
    requests = []

    def answer(_, body):
        requests.append(time.time())
        if CASE.isdigit() and len(body) > 1 and time.time() < requests[0] + int(CASE):
            return 400, "no"
        return call(push, body, WRITE_HEADERS)
    proxy = "http://" + rig.serve(answer)
    stop(rig.export(proxy))
    now = int(time.time())
    for minute in range(MINUTES, 0, -20):
        write(agent.url, [({"__name__": "m", "host": f"h{n % 4}", "n": str(n)}, [(now - 60 * m, m) for m in range(minute, minute - 20, -1)]) for n in range(SERIES)])
    want, window = (90 if CASE == "limit" else SERIES) * MINUTES, "6h"
    if CASE == "old":
        write(query, [({"__name__": "other"}, [(now, 1)])])
        want, window = SERIES * 60, "3601s"
    time.sleep(3)
    rig.export(proxy)
    count = lambda: number(query, f"sum(count_over_time(m[{window}]))", time=now)
    within(170, lambda: count() >= want, pause=2)
    if CASE == "limit":  # Requests that race can take Cortex a little past its limit.
        want = max(want, MINUTES * int(number(query, "count(count_over_time(m[6h]))", time=now)))
        within(30, lambda: count() >= want, pause=2)
    got = count()
    return got < want, f"{got:.0f} of {want} sound samples arrived, in {len(requests)} requests and {requests[-1] - requests[0]:.0f} s"


main(check)
