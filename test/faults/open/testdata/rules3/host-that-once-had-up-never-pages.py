#!/usr/bin/env python3
"""A sending host whose `up` ended an hour ago cannot page during its region's outage, once the engine has restarted.

Control: it never had an `up`. Takes 6 minutes."""
from paging import *


def story(rig):
    rig.cluster()
    broken = float('inf')
    lost = rig.send(lambda t: [(S('up', host=f'h{i}'), 1) for i in range(12)])
    if not CONTROL:
        write(rig.url('agent-eu'), [(S('up', host='pusher'), int(time.time()) - ago, 1) for ago in (3630, 3615, 3600)])
    rig.send(lambda t: [(S('up', host=f'k{i}'), 1) for i in range(12)] + [(S('broken', host='pusher'), int(t > broken)), (S('broken', host='k0'), int(t > broken))]
             + [(S(f'metric_{i}', host='pusher'), 1) for i in range(0)])
    rig.install({'r.yaml': [group('g', '15s', record('fleet:up:sum', 'sum(up)'), alert('Broken', 'broken == 1'))]})
    lost.dead = True
    rig.until(lambda: rig.paged('TerraceDataMissing'), 150, 'the outage')
    rig.stop('engine1')
    rig.start('engine1')
    time.sleep(30)
    broken = time.time()
    rig.until(lambda: rig.paged('Broken', host='k0'), 60, 'the page of a host with up')
    got = rig.wait(lambda: rig.paged('Broken', host='pusher'), 130)
    return not got, f"the pusher has {len(got)} pages {time.time() - broken:.0f} s after it broke"


run(story)
