#!/usr/bin/env python3
"""Sums of positive terms cancel above the summaries. Summaries and raw must agree on whether a series is present.

With `control` the values are whole numbers. Takes 15 s.
"""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).parent.parent / "cortex"))
from rings import CONTROL, Broken, main, now_ms, say

QUERIES = [
    "sum(sum by (g) (booked) - sum by (g) (paid)) != 0",
    "(sum(booked) - sum(paid) or vector(0)) != 0",
    "clamp_min(sum(paid) - sum(booked), 0) > 0",
    "delta(sum(moved)[2m:1m]) != 0",
    "stddev_over_time(sum(moved)[2m:1m]) > 0",
]


def play(scene):
    cluster = scene.terrace(queries=QUERIES, agents=2)
    at = now_ms() // 60_000 * 60_000 - 120_000
    a, b, c, whole = (2, 7, 1, 10) if CONTROL else (0.2, 0.7, 0.1, 1)

    def series(name, host, i, before, after):
        return {"__name__": name, "host": host, "g": "1", "i": i}, [(at - 61_000, before), (at - 1000, after)]

    cluster.write([series("booked", "a", "1", a, a), series("booked", "a", "2", b, b), series("paid", "a", "1", whole, whole),
                   series("moved", "a", "1", whole, a), series("moved", "a", "2", 0, b)], 0)
    cluster.write([series("booked", "b", "1", c, c), series("moved", "b", "1", 0, c)], 1)
    if cluster.run("wait").returncode:
        raise Broken("terrace wait failed")
    differing = 0
    for query in QUERIES:
        got, exact = (cluster.query(query, time=at / 1000, **form) for form in ({}, {"source": "raw"}))
        values = [[s["value"][1] for s in r["data"]["result"]] for r in (got, exact)]
        say(query, got["terrace"]["source"], values[0], "raw", values[1])
        differing += len(values[0]) != len(values[1])
    return differing > 0, f"expected the same series from both; {differing} of {len(QUERIES)} queries differ"


main(play)
