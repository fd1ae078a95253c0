#!/usr/bin/env python3
"""One histogram of a series is over Cortex's limit on size. Cortex then drops all of that series' samples in the request.
The sound samples around the large one must arrive, once it has been refused for five minutes. Control: no histogram is large. Takes about 7 minutes."""
from harness import *


def check(rig):
    rig.store()
    agent = rig.agent()
    cortex = rig.cortex(enable_native_histograms=True, max_native_histogram_sample_size_bytes=500, out_of_order_time_window="1h")
    there = cortex.url + "/prometheus"
    stop(rig.export(cortex.url + "/api/v1/push"))
    now = int(time.time())
    samples = [native(now - 290 + 15 * i, [i + 1] * (900 if i == 9 and not CONTROL else 4)) for i in range(20)]
    write(agent.url, [({"__name__": "lift_wait_seconds", "host": "tower"}, samples), ({"__name__": "lifts", "host": "tower"}, [(now, 3)])])
    rig.export(cortex.url + "/api/v1/push")
    until("the backlog's end", lambda: number(there, "lifts"))
    count = lambda: int(number(there, "count_over_time(lift_wait_seconds[10m])", time=now))
    within(420, lambda: count() >= 19)
    return count() < 19, f"Cortex has {count()} samples of the series, of which {20 if CONTROL else 19} are within its limit"


main(check)
