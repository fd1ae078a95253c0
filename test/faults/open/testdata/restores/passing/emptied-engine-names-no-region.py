#!/usr/bin/env python3
"""An engine that has just started on an empty disk gives raw answers that lack a cut-off region, and does not name it (29.5). About 90 s.

The control leaves the engine and the aggregator running.
"""
from harness import *


def scene(folder):
    c = Cluster(folder, agent_flags=["--region", "us"], aggregator_flags=["--region", "us"])
    now, engine = time.time(), c.engines[0]
    write(c.agents[0].write, [({"__name__": "up", "host": f"h{i}"}, steady(1, now - 600, now)) for i in range(24)])
    install(c.url, folder, "sum(up)", history="1h")
    raw = lambda: ask(c.url, "sum(up)", source="store")
    names_it = lambda answer: any('"us"' in warning for warning in answer.warnings)
    until("the region's warning", lambda: names_it(raw()), 90, 1)
    time.sleep(5)
    if not CONTROL:
        c.aggregators[0].signal(signal.SIGSTOP)  # It is in that region.
        engine.kill()
        shutil.rmtree(engine.data)
        engine.start()
    answers, end = [], time.time() + 10
    while time.time() < end:
        answers.append(raw())
        time.sleep(0.05)
    unnamed = sum(answer.ok and not names_it(answer) for answer in answers)
    return unnamed, "the region's name or a refusal", f"{unnamed} of {len(answers)} answers without it"


play(scene)
