#!/usr/bin/env python3
"""Cortex is at its limit of series, and takes no samples out of order. Others have fed it, so it finds all but the last hour of a backlog too old.
The export must wait and say so. Once the operator gives up what is too old, every sample of that hour must arrive.
Control: Cortex has room for more series. Takes about a minute."""
from harness import *

SERIES = 5


def check(rig):
    rig.store()
    agent = rig.agent()
    cortex = rig.cortex(max_series_per_user=100 if CONTROL else SERIES + 1)
    to, there = cortex.url + "/api/v1/push", cortex.url + "/prometheus"
    stop(rig.export(to))
    now = int(time.time())
    first = now - 155 * 60
    names = [{"__name__": "pallets", "host": "dock", "bay": str(i)} for i in range(SERIES)]
    for series in [(name, [(first - 60, 0)]) for name in names], [({"__name__": "fed_by_others"}, [(now, 1)])]:
        until("Cortex", lambda: call(to, encode(series), WRITE_HEADERS)[0] == 200, 30)
    write(agent.url, [(name, [(t, t - first) for t in range(first, now + 1, 60)]) for name in names])
    export = rig.export(to)
    time.sleep(20)
    stop(export)
    if "--give-up-before" not in rig.log("export"):
        return True, "the log does not name the remedy"
    rig.export(to, "--give-up-before", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(now - 3600)))
    sound = SERIES * 59
    count = lambda: int(number(there, "sum(count_over_time(pallets[59m]))", time=now))
    if not within(600, count, 2):
        return True, "Cortex has got none of the samples that it would take"
    got = settled(count, 45, 200, sound)
    return got < sound, f"Cortex has {got} of the {sound} samples that were young enough for it"


main(check)
