#!/usr/bin/env python3
"""One of 8 hosts dies just as the store is away for 5 s. Another has an incident of 45 s. A rule that escalates alerts which have
fired for 75 s should not page. Nor should spikes of 5 s keep an alert with `for: 20s` firing. Control: no blip. Takes 4 minutes."""
from paging import *


def story(rig):
    rig.cluster()
    zero = time.time() + 25
    bad = lambda t: zero - 3 < t < zero + 42
    rig.send(lambda t: [(S('up', host=f'h{i}'), 1) for i in range(8 if t < zero else 7)]
             + [(S('errors', host='h0'), int(bad(t))), (S('spiky', host='h0'), int(bad(t) or t > zero + 55 and t % 30 == 0))], history=300)
    rig.install({'r.yaml': [group('g', '5s', alert('Errors', 'errors > 0'), alert('Spiky', 'spiky > 0', '20s'),
                                  alert('Escalate', 'count(ALERTS{alertname="Errors",alertstate="firing"})', '75s'))]})
    sleep_until(zero)
    CONTROL or blip(rig)
    sleep_until(zero + 190)
    stored = {n: sorted(points(rig, f'ALERTS{{alertname="{n}",alertstate="firing"}}', zero)) for n in ('Errors', 'Spiky')}
    return rig.paged('Escalate') or rig.firing('Spiky'), f'pages {pages(rig, zero)}; stored as firing {({n: t[:1] + t[-1:] for n, t in stored.items()})}'


run(story)
