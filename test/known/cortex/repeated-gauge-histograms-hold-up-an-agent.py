#!/usr/bin/env python3
"""An agent on Cortex is sent one batch of gauge histograms a second time, as after a lost reply.

Some buckets of each have emptied since the sample before. The repeat should get a 2xx, and other writes should go on.
Takes up to 2 minutes. With `control` no bucket empties.
"""
import time
from rings import CONTROL, Histogram, main, now_ms, push, say

SERIES = 30_000


def play(scene):
    cluster = scene.terrace(scene.ring())

    def batch(t, buckets):
        return [({"__name__": "latency:rate5m", "host": "rules", "route": str(n)}, [(t, Histogram(buckets, gauge=True, floats=True))]) for n in range(SERIES)]

    def other():
        return [({"__name__": "up", "host": "web"}, [(now_ms(), 1)])]

    cluster.write(batch(now_ms() - 2000, {1: 0.5, 2: 0.25, 3: 0.5}))
    last = batch(now_ms(), {1: 0.5, 2: 0.25, 3: 0.5} if CONTROL else {1: 0.5, 3: 0.5})
    cluster.write(last)
    cluster.write(other())

    began = time.time()
    status, text = push(cluster.agents[0], last)
    say(f"the repeat got {status} after {time.time() - began:.1f} s", text[:200])
    refused = 0
    while time.time() < began + 60:
        code, text = push(cluster.agents[0], other())
        if code // 100 == 2:
            break
        refused += 1
        time.sleep(1)
    stalled = time.time() - began
    return stalled > 30, f"expected a 2xx for the repeat, and other writes to go on; got {status}, and {refused} refusals of another host's writes over {stalled:.0f} s (last: {code} {text[:160]})"


main(play)
