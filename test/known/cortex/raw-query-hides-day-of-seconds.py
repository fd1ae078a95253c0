#!/usr/bin/env python3
"""On Cortex, a day of history at one sample a second is loaded through an agent, with no fault. After the agent's second sending
the endpoints file's raw_query lacks most of it, with no warning. control: one sample in 2 s. About 3 minutes."""
import time
from rings import CONTROL, api, main, now_ms, say
COUNT = "sum(count_over_time(requests_total[25h]))"

def play(scene):
    cluster = scene.terrace(scene.ring(), queries=[COUNT])
    end = now_ms() // 60000 * 60000 - 60000
    samples = [(t, i) for i, t in enumerate(range(end - 86_000_000, end, 2000 if CONTROL else 1000))]
    for i in range(0, len(samples), 2000):
        cluster.write([({"__name__": "requests_total", "host": "web"}, samples[i:i + 2000])])
    count = lambda base, **form: int(api(base, "query", query=COUNT, time=end // 1000, **form)["data"]["result"][0]["value"][1])
    raw = cluster.endpoints()["raw_query"]
    say("acknowledged", len(samples), "; raw_query has", count(raw))
    for _ in range(36):
        time.sleep(5)
        if count(raw) != len(samples): break
    time.sleep(3)
    say(cluster.run("status").stdout[-250:])
    return count(raw) != len(samples), f"{len(samples)} acknowledged; raw_query counts {count(raw)}, an engine's source=store {count(cluster.url, source='store')}"
main(play)
