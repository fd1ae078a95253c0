#!/usr/bin/env python3
"""While a region is lost, the engine that takes a group over turns a pending alert of one of its hosts into a page.

eu0 is broken for 40 s, and the rule has `for: 90s`, so Prometheus never pages. The region is cut while the alert is pending.
The manual says that alerts about its hosts stay as they are. `control` kills no engine. Takes 4 minutes."""
from paging import *


def story(rig):
    rig.cluster(engines=2, regions=('eu', 'us'))
    zero = time.time()
    scrape = lambda r: lambda t: [s for i in range(20) for s in ((S('up', host=f'{r}{i}'), 1), (S('broken', host=f'{r}{i}'), int((r, i) == ('eu', 0) and 10 <= t - zero < 50)))]
    links = [rig.send(scrape(r), region=r) for r in ('eu', 'us')]
    rig.install({'a.yaml': [group('g', '15s', alert('Broken', 'broken > 0', '90s'))]})
    sleep_until(zero + 40)
    links[0].stalled = True
    rig.until(lambda: rig.paged('TerraceDataMissing'), 100, 'the outage')
    sleep_until(zero + 150)
    if not CONTROL:
        rig.say('killing the engine')
        rig.kill(rig.rule('Broken')['engine'])
    time.sleep(50)
    return rig.paged('Broken'), f'pages: {pages(rig, zero)}'


run(story)
