#!/usr/bin/env python3
"""The engine restarts just after one of three pushers has ended. A roll-up in a group of 2m lacks the LIVE pushers' points, for good.

Control: no restart. Takes 2 to 4 minutes."""
from paging import *


def story(rig):
    rig.cluster()
    at = (time.time() + 105) // 120 * 120 + 120
    rig.send(hosts('eu'), step=1, history=600)
    rig.send(lambda t: [(S('queue', instance=f'job{i}'), 1) for i in range(3 if t < at - 80 else 2)], step=15, history=600)
    rig.install({'r.yaml': [group('g', '15s', record('queue:max', 'max by (instance) (queue)')), group('slow', '2m', record('queue:points', 'count_over_time(queue:max[1m])'))]})
    sleep_until(at - 80)
    CONTROL or (rig.stop('engine1'), rig.start('engine1'))
    sleep_until(at + 65)
    rig.say(points(rig, 'queue:max{instance="job0"}', at))
    got = points(rig, 'queue:points{instance="job0"}', at)
    return got.get(15) != 4, f'the roll-up should be 4 at 15 s, and is {got}'


run(story)
