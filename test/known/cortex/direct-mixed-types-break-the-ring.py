#!/usr/bin/env python3
"""Series that change between floats and native histograms get their history out of order, straight into Cortex.

The histograms reset now and then, which begins a chunk. Then the replicas write a block, and are restarted. Takes about 2 minutes. Needs no root. With `control` all samples are histograms.
"""
import random, signal, time
from rings import CONTROL, STALE, Broken, Histogram, main, now_ms, push, say


def play(scene):
    ring = scene.ring()
    cluster = scene.terrace(ring)
    ring.flush()
    chance, start, pieces = random.Random(1), now_ms() - 3 * 3600_000, []
    for n in range(100):
        samples = [(start + 15_000 * k, Histogram({1: k % 7 + 1}) if CONTROL or chance.random() < 0.8 else k) for k in range(400)]
        samples = [(t, STALE if chance.random() < 0.04 else value) for t, value in samples]
        while samples:
            size = chance.choice([1, 1, 2, 5, 30, 130])
            pieces.append((samples[0][0] + chance.choice([0, 0, chance.randrange(6000_000)]), {"__name__": "latency", "host": "web", "n": str(n)}, samples[:size]))
            samples = samples[size:]
    pieces = [piece[1:] for piece in sorted(pieces, key=lambda piece: piece[0])]
    taken = 0
    cluster.write([({"__name__": "up", "host": "web"}, [(now_ms(), 1)])])
    for piece in pieces:
        status, _ = push(ring.bases[0] + "/api/v1/push", [piece])
        taken += sum(value is not STALE for _, value in piece[1]) * (status // 100 == 2)
    for piece in chance.sample(pieces, len(pieces) // 10):  # as a sender repeats what got no answer
        push(ring.bases[0] + "/api/v1/push", [piece])
    say(f"{taken} samples were acknowledged")

    def count():
        end = time.time() + 100
        while (reply := cluster.query("sum(count_over_time(latency[4h]))"))["status"] != "success" and time.time() < end:
            time.sleep(2)
        return int(reply["data"]["result"][0]["value"][1]) if reply["status"] == "success" else reply["error"]

    before = count()
    ring.flush()
    ring.end(0, 1, 2, number=signal.SIGTERM)
    try:
        ring.start(0, 1, 2)
        after = count()
    except Broken as failure:
        after = str(failure)
    with open(f"{ring.folder}/r0.log") as log:
        complaints = [line[:400] for line in log if "compact" in line and "fail" in line and "canceled" not in line]
    say("replica 0 says:", complaints[-1:])
    return (before, after) != (taken, taken) or bool(complaints), f"expected {taken} samples throughout; got {before}, then {len(complaints)} failed compactions, and after a restart {after}"


main(play)
