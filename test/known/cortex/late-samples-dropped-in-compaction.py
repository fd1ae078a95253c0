#!/usr/bin/env python3
"""The history of new series is loaded through an agent while Cortex moves late samples to blocks.

Blocks are cut every 20 s in place of every 2 hours, and by all replicas at once, so that a few minutes meet many compactions. With `control` none is cut.
"""
import threading, time
from rings import CONTROL, encode_samples, main, now_ms, say, until

OTHERS, EACH, SECONDS = 60_000, 250, 150


def play(scene):
    ring = scene.ring(*[] if CONTROL else ["-blocks-storage.tsdb.block-ranges-period=20s", "-blocks-storage.tsdb.head-compaction-interval=100ms"])
    cluster = scene.terrace(ring, agents=2)
    end = time.time() + SECONDS

    def others():
        """Many series with a late sample each make the walk over all series take a while."""
        while time.time() < end:
            t = now_ms()
            for first in range(0, OTHERS, 10_000):
                cluster.write([({"__name__": "z", "host": "other", "n": str(n)}, [(t - 45_000, 1), (t, 1)]) for n in range(first, first + 10_000)], 1)
            time.sleep(8)

    crowd = threading.Thread(target=others)
    crowd.start()
    writes = 0
    while time.time() < end:
        first = now_ms() - 50_000
        samples = encode_samples([(first + i, 1) for i in range(EACH)])
        cluster.write([({"__name__": "a", "host": "web", "write": str(writes), "n": str(n)}, samples) for n in range(5)])
        writes += 1
    crowd.join()
    say(writes, "writes were acknowledged")

    def count():
        reply = until("answer", lambda: (r := cluster.query('sum(count_over_time(a{host="web"}[1h]))', source="store"))["status"] == "success" and r, 120, 1)
        return int(reply["data"]["result"][0]["value"][1])

    counts = {count() for _ in range(10)}
    ring.end(0)
    counts |= {count() for _ in range(3)}
    expected = writes * 5 * EACH
    return counts != {expected}, f"expected {expected} samples; got {sorted(counts)}"


main(play)
