#!/usr/bin/env python3
"""The history of new series is loaded straight into Cortex while its replicas move late samples to blocks.

Blocks are cut every 10 s in place of every 2 hours, and by all replicas at once, so that a minute meets many compactions.
Takes about 2 minutes. With `control` none is cut.
"""
import itertools, threading, time
from rings import CONTROL, api, encode_samples, main, now_ms, push

OTHERS, EACH, SECONDS = 60_000, 125, 70


def play(scene):
    ring = scene.ring(*[] if CONTROL else ["-blocks-storage.tsdb.block-ranges-period=10s", "-blocks-storage.tsdb.head-compaction-interval=100ms"])
    url, end, numbers, taken = ring.bases[0] + "/api/v1/push", time.time() + SECONDS, itertools.count(), []

    def others():
        """Many series with a late sample each make the walk over all series take a while."""
        while time.time() < end:
            samples = encode_samples([(now_ms() - 25_000, 1)])
            for first in range(0, OTHERS, 20_000):
                push(url, [({"__name__": "z", "n": str(n)}, samples) for n in range(first, first + 20_000)])
            time.sleep(3)

    def load():
        while time.time() < end:
            t = now_ms()
            samples = encode_samples([(t - 25_000 + i, 1) for i in range(EACH)])
            push(url, [({"__name__": "up"}, [(t, 1)])])
            for _ in range(20):
                taken.append(EACH * (push(url, [({"__name__": "a", "write": str(next(numbers))}, samples)])[0] == 200))
                time.sleep(0.005)

    threads = [threading.Thread(target=work) for work in (others, load, load)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    counts = {int(api(base + "/prometheus", "query", query="sum(count_over_time(a[1h]))")["data"]["result"][0]["value"][1]) for base in ring.bases}
    return counts != {sum(taken)}, f"expected {sum(taken)} samples; got {sorted(counts)}"


main(play)
