#!/usr/bin/env python3
"""Cortex has elected a. Replica b has samples that a lacks, which Terrace shows. They get a 202, and are then struck from the debts with no line in the log.
Default: a restarts three times, for 105 s each. `unreachable`: a cannot reach the target for 20 minutes, and writes only up=0.
At the end a dies and Cortex elects b, so any debt could be paid. Control: a has no gaps. About 2 minutes."""
from harness import *

ROUNDS, UNREACHABLE = 100, "unreachable" in sys.argv


def check(rig):
    rig.store()
    agent = rig.agent()
    cortex = rig.cortex(accept_ha_samples=True, out_of_order_time_window="1h")
    to, there = cortex.url + "/api/v1/push", cortex.url + "/prometheus"
    export = rig.export(to)
    now = int(time.time())
    name = lambda metric, replica: {"__name__": metric, "job": "j", "instance": "dock", "cluster": "c", "__replica__": replica}
    times = [now - 15 * (ROUNDS - i) for i in range(ROUNDS)]
    gap = lambda k: not CONTROL and (10 <= k < 90 if UNREACHABLE else k % 30 in range(10, 17))
    count = lambda url: int(number(url, "sum(count_over_time(pallets[1h]))", time=now))
    write(agent.url, [(name(m, "a"), [(times[0], 1)]) for m in ("pallets", "up")])
    until("a's sample at Cortex", lambda: count(there) == 1)
    stop(export)
    write(agent.url, [(name("pallets", "a"), [(t, 1) for k, t in enumerate(times) if k and not gap(k)]),
                      (name("up", "a"), [(t, int(not gap(k))) for k, t in enumerate(times) if k and (UNREACHABLE or not gap(k))])]
          + [(name(m, "b"), [(t, 1) for t in times]) for m in ("pallets", "up")])
    rig.export(to)
    for _ in range(18):
        time.sleep(5)
        write(agent.url, [(name(m, "b"), [(time.time(), 1)]) for m in ("pallets", "up")])
    until("b's election", lambda: number(there, "timestamp(pallets)") > now + 60)
    got = settled(lambda: count(there), 15, 120, ROUNDS)
    metrics = rig.path("export-cursors/export.prom")
    owed = sum(float(l.split()[-1]) for l in (open(metrics) if os.path.exists(metrics) else []) if l.startswith("terrace_export_debts"))
    return got < count(rig.raw.url) and not owed, f"Cortex has {got} of the {count(rig.raw.url)} scrapes that Terrace shows; debts: {owed:.0f}; the export logged {len(rig.log('export').splitlines())} lines"


main(check)
