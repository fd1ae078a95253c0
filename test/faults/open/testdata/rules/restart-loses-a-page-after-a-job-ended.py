#!/usr/bin/env python3
"""An engine restarts just after a pushing job has ended. An alert with `for` that reads the job's metric, among others, misses a burst of 90 s. Control: no restart."""
from paging import *


def story(rig):
    rig.cluster()
    burst = [0, 0]
    rig.send(lambda t: [(S(n, host=f'h{i}'), v) for i in range(20) for n, v in (('up', 1), ('errors', int(burst[0] < t < burst[1])))])
    job = rig.send(lambda t: [(S('deploying', instance='ci-job'), 0)], step=15, history=300)
    rig.install({'r.yaml': [group('g', '15s', alert('Errors', 'sum(errors) > 0 unless on() deploying == 1', '30s'), alert('Plain', 'sum(errors) > 0', '30s'))]})
    time.sleep(8)
    job.dead = True
    CONTROL or (rig.stop('engine1'), rig.start('engine1'))
    burst[:] = time.time() + 15, time.time() + 105
    time.sleep(int(os.environ.get("WATCH", 190)))
    return not rig.paged('Errors'), f"pages: {[(p['labels']['alertname'], p['status'], round(p['at'] - burst[0])) for p in rig.pages]}"


run(story)
