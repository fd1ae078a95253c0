#!/usr/bin/env python3
"""The example of docs/tasks/alert.md: a region with half the fleet is cut off for 4 minutes, and then sends its backlog. That gives one page
for the region and one for the fleet's traffic. No host pages or is resolved, but for a real incident elsewhere. Takes 9 minutes."""
from paging import *


def story(rig):
    rig.cluster(engines=2, regions=('eu', 'us'))
    broken = {'eu0'}

    def scrape(region):
        names = [f'{region}{i}' for i in range(20)]
        return lambda t: [s for h in names for s in ((S('up', host=h), 1), (S('req_total', host=h), t - 1.7e9), (S('broken', host=h), int(h in broken)))]
    links = [rig.send(scrape(r), region=r) for r in ('eu', 'us')]
    rig.install({'a.yaml': [group('g', '15s', record('fleet:rate', 'sum(rate(req_total[1m]))'), alert('LowTraffic', 'fleet:rate < 30'),
                                  alert('Broken', 'max_over_time(broken[1m]) > 0'), alert('Idle', 'rate(req_total[1m]) < 0.9'))]})
    rig.until(lambda: rig.paged('Broken', host='eu0'), 90, 'the real alert')
    time.sleep(30)
    cut = time.time()
    links[0].stalled = True
    time.sleep(30)
    broken.add('us0')
    sleep_until(cut + 240)
    links[0].stalled, back = False, time.time()

    def low_points():
        return [v for r in rig.query('fleet:rate[10m]') for _, v in r['values'] if round(float(v)) != 40]
    rig.wait(lambda: time.sleep(2) or not low_points(), 120)
    low, took = low_points(), time.time() - back
    sleep_until(back + 200)
    got = [p for p in pages(rig, cut) if p[2] >= 0]
    want = [('Broken', 'firing', 30, 60), ('TerraceDataMissing', 'firing', 50, 110), ('LowTraffic', 'firing', 120, 200),
            ('TerraceDataMissing', 'resolved', 240, 330), ('LowTraffic', 'resolved', 240, 440)]
    is_right = len(got) == len(want) and all(any(p[:2] == w[:2] and w[2] <= p[2] <= w[3] for p in got) for w in want)
    return low or not is_right, f'pages, in seconds from the cut: {got}; {took:.0f} s after the backlog, low sums: {low}'


run(story)
