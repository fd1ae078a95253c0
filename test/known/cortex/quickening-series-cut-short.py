#!/usr/bin/env python3
"""A series has one sample a second for 20 minutes, and then about 55 a second for 20 more. One near each end comes late, all through one agent.

An engine's raw answer must have all that was acknowledged. Takes about 30 seconds. With `control` none comes late.
"""
from rings import CONTROL, main, now_ms

MINUTE, BLOCK, LABELS = 60_000, 7_200_000, {"__name__": "m", "host": "web"}


def play(scene):
    cluster = scene.terrace(scene.ring())
    end = now_ms() // 1000 * 1000 - 20_000
    # Cortex takes a series' first sample in order only if that is under an hour old, and merges within one block.
    if (end - 40 * MINUTE) // BLOCK != end // BLOCK:
        end = end // BLOCK * BLOCK - 1000 if end % BLOCK < 15 * MINUTE else end
    start = max(end - 40 * MINUTE, end // BLOCK * BLOCK)
    middle = (start + end) // 2
    gap = (end - middle) // 65_300
    times = list(range(start, middle, 1000)) + list(range(middle, middle + 65_300 * gap, gap))
    late = [] if CONTROL else [times[1], times[-2]]
    first = [t for t in times if t not in late]
    for i in range(0, len(first), 5000):
        cluster.write([(LABELS, [(t, 1) for t in first[i:i + 5000]])])
    for t in late:
        cluster.write([(LABELS, [(t, 1)])])
    got = int(cluster.query("sum(count_over_time(m[2h]))", source="raw")["data"]["result"][0]["value"][1])
    return got != len(times), f"expected {len(times)} samples; got {got}"


main(play)
