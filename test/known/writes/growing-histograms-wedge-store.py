#!/usr/bin/env python3
"""10,000 native histograms start with one bucket, as a new process's do, and grow to 160, the usual cap, over some scrapes. The store's ceiling is 128 MiB.
It may refuse some, but another host's known float series, and reads, must go on. `control` sends 160 buckets from the start. Takes two minutes."""
from rig import *
import random


def check(folder):
    with Cluster(folder, "--max-memory", "raw=128MiB", agents=2) as c:
        other = lambda: c.send(series({"__name__": "up", "host": "b"}, sample(now_ms(), 1)), 1, patience=10)
        other()
        now, counts = now_ms(), [0] * 160
        sets = [label_set({"__name__": "h", "host": "a", "i": str(i)}) for i in range(10_000)]
        for turn, buckets in enumerate([160] * 10 if CONTROL else [1, 20, 40, 80, 120] + [160] * 25):
            counts = [n + random.randrange(1, 1000) for n in counts]
            point = histogram(now - 600_000 + turn * 15_000, dict(enumerate(counts[:buckets])), turn + 1)
            for i in range(0, len(sets), 200):
                if (status := c.send(b"".join(nested(1, s + point) for s in sets[i:i + 200]), patience=8)[0]) == 503:
                    break
            if status == 503:
                break
        print(f"scrape {turn}, of {buckets} buckets, got {status}; that sender now stops")

        def probe():
            status, text = other()
            read = c.ask('up{host="b"}', source="store", timeout="10s")
            print(status, text[:260], read["status"], read.get("error", "")[:200], [l.split()[1] for l in open(f"/proc/{c.pid('raw')}/status") if "VmHWM" in l])
            return status, read["status"]

        time.sleep(20)
        first = probe()
        c.restart("raw", patience=20)
        second = probe()
        return (first, second) != ((204, "success"),) * 2, "another host's writes and reads to go on", f"{first} after 20 s of rest, and {second} after a restart"


run(check)
