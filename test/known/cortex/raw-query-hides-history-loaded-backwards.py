#!/usr/bin/env python3
"""A day of history at one sample a second is loaded through an agent, newest first. The endpoints file's raw_query must show all of it.

Takes about 20 seconds. With `control` it is loaded oldest first.
"""
from rings import CONTROL, api, main, now_ms

COUNT = "sum(count_over_time(requests_total[26h]))"


def play(scene):
    cluster = scene.terrace(scene.ring())
    end = now_ms() - 2 * 3600_000
    samples = [(t, i) for i, t in enumerate(range(end - 86_000_000, end, 1000))]
    for i in range(0, len(samples), 1999)[::1 if CONTROL else -1]:
        cluster.write([({"__name__": "requests_total", "host": "web"}, samples[i:i + 1999])])
    own, engine = (int(api(base, "query", query=COUNT, time=end // 1000)["data"]["result"][0]["value"][1]) for base in (cluster.endpoints()["raw_query"], cluster.url))
    return (own, engine) != (len(samples),) * 2, f"expected {len(samples)} samples; raw_query has {own}, and an engine {engine}"


main(play)
