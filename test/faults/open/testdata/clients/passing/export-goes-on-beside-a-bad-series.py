#!/usr/bin/env python3
"""An export sends a backlog of 3 hours to Cortex, which takes samples of that age. Cortex refuses one series, whose label is too long, and quotes it.
That label has the words "out of bounds". The backlog may wait five minutes for that series, and every sample of the other hosts must then arrive.
Control: the label has other words. Takes about 6 minutes."""
from harness import *

HOSTS, STEPS = 30, 180
TRACE = ("index 7 is beyond the end" if CONTROL else "index 7 is out of bounds") + " at sorter.pick" * 200


def check(rig):
    rig.store()
    agent = rig.agent()
    cortex = rig.cortex(out_of_order_time_window="6h")
    there = cortex.url + "/prometheus"
    stop(rig.export(cortex.url + "/api/v1/push"))
    now = int(time.time())
    samples = [(now - 60 * (STEPS - i), i) for i in range(STEPS)]
    write(agent.url, [({"__name__": "parcels_total", "host": f"depot-{h}"}, samples) for h in range(HOSTS)]
          + [({"__name__": "crashes_total", "host": "sorter", "error": TRACE}, samples)])
    rig.export(cortex.url + "/api/v1/push")
    until("the backlog's end", lambda: number(there, f"count(parcels_total == {STEPS - 1})", time=now) == HOSTS, 400)
    count = lambda: int(number(there, "sum(count_over_time(parcels_total[4h]))", time=now))
    within(10, lambda: count() == HOSTS * STEPS)
    return count() < HOSTS * STEPS, f"Cortex has {count()} of the other hosts' {HOSTS * STEPS} samples"


main(check)
