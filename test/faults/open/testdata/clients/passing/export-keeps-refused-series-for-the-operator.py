#!/usr/bin/env python3
"""Prometheus takes no samples out of order, and has a later sample of 600 series, so it refuses their backlog. In 20 more it refuses only the first
12 minutes. It thus takes nothing, and the export must wait and say so. Once the operator gives up just the refused samples, every sound one must arrive.
Control: the 600 are left out. Takes about a minute."""
from harness import *

HOPELESS, RECOVERING, REFUSED, SAMPLES = 600, 20, 48, 180


def check(rig):
    rig.store()
    agent = rig.agent()
    there = rig.receiver("0s")
    to = there.url + "/api/v1/write"
    stop(rig.export(to))
    now = int(time.time())
    times = [now - 15 * (SAMPLES - i) for i in range(SAMPLES)]
    hopeless = [] if CONTROL else [{"__name__": "doubled", "host": "dock", "bay": str(i)} for i in range(HOPELESS)]
    recovering = [{"__name__": "pallets", "host": "dock", "bay": str(i)} for i in range(RECOVERING)]
    write(there.url, [(name, [(times[REFUSED] - 1, 0)]) for name in recovering] + [(name, [(now, 0)]) for name in hopeless])
    write(agent.url, [(name, [(t, 1) for t in times]) for name in hopeless + recovering])
    export = rig.export(to)
    time.sleep(20)
    stop(export)
    if "--give-up-before" not in rig.log("export"):
        return True, "the log does not name the remedy"
    utc = lambda t: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))
    rig.export(to, "--give-up-before", utc(now) + " doubled", "--give-up-before", utc(times[REFUSED]))
    sound = RECOVERING * (SAMPLES - REFUSED)
    count = lambda: int(number(there.url, "sum(sum_over_time(pallets[2h]))"))
    requests = lambda: metric(there.url, 'prometheus_http_request_duration_seconds_count{handler="/api/v1/write"')
    settled(lambda: count() == sound or requests(), 25, 500, True)
    return count() < sound, f"Prometheus has {count()} of the {sound} samples that it would take, after {requests():.0f} requests"


main(check)
