#!/usr/bin/env python3
"""One host's sender is 20 s late, so `topk(1, load)` is first recorded with the wrong member. The engine then restarts, and another takes
the group over. That time must never have two members, and must come to have just the right one. Control: no restart. Takes 4 minutes."""
from paging import *


def story(rig):
    rig.cluster(engines=2)
    spike = float('inf')
    rig.send(lambda t: [(S('load', host='a'), 5)])
    late = rig.send(lambda t: [(S('load', host='b'), 9 if t >= spike else 1)])
    rig.install({'a.yaml': [group('g', '1m', record('fleet:load:top1', 'topk(1, load)'))]})
    points = lambda: [(t, r['metric']['host']) for r in rig.query('fleet:load:top1[10m]', 'raw') for t, _ in r['values']]
    at = rig.until(points, 60, 'a point')[0][0]
    at += 60 * (int(time.time() + 3 - at) // 60 + 1)
    sleep_until(at - 2)
    spike, late.stalled = at, True
    sleep_until(at + 20)
    members = lambda: sorted(h for t, h in points() if t == at)
    seen = [rig.until(members, 5, 'the point')]

    def watch(seconds):
        end = time.time() + seconds
        while time.time() < end:
            now = members()
            if now != seen[-1]:
                seen.append(now)
            time.sleep(.1)
    late.stalled = False
    watch(2)
    if not CONTROL:
        engine = rig.rule('fleet:load:top1')['engine']
        rig.stop(engine)
        watch(15)
        rig.start(engine)
    watch(at + 130 - time.time())
    return seen != [['a'], ['b']], f'topk(1) at one time was shown as {seen}'


run(story)
