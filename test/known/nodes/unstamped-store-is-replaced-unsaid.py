#!/usr/bin/env python3
"""A cluster of 786a945 loses its store, and is started on this release with --replace-store=unstamped. No answer may lack the lost samples unsaid.

Takes about a minute. With `control` the store keeps its disk.
"""
from byhand import *


def scenario(folder):
    cluster = Cluster(folder, "s c g e w", program=os.environ["FIRST_RELEASE"])
    cluster.up(*cluster.addresses)
    at = time.time()
    cluster.write("w", {"__name__": "m", "host": "a"}, [(at, 1)])
    time.sleep(10)
    cluster.stop(*reversed(cluster.addresses))
    cluster.programs = dict.fromkeys(cluster.addresses, binary())
    if not CONTROL:
        shutil.rmtree(f"{folder}/s")
        cluster.flags["c"] = ["--replace-store=unstamped"]
    cluster.start(*"scge")
    short, end = [], time.time() + 30
    while time.time() < end:
        answer = ask(cluster.url("e"), "sum(m)", time=at + 1)
        if answer.ok and answer.value != 1 and not answer.warnings:
            short.append(answer)
        time.sleep(0.2)
    return short, "1, a warning or a refusal", f"{len(short)} answers that lack it unsaid"


play(scenario)
