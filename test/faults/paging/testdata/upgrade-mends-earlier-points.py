#!/usr/bin/env python3
"""Release 0.4.1 records low sums while a region is cut off. The cluster is upgraded, and the region then sends its backlog. All earlier
points must still be read, and the low ones mended. That release must then refuse the store. Needs RELEASE5. Takes 6 minutes."""
from paging import *

WANT = {'fleet:rate': 40, 'sum(host:rate)': 40, 'count(host:slow) or vector(0)': 0}


def story(rig):
    present, rig.terrace, rig.quiet = rig.terrace, os.environ['RELEASE5'], True
    rig.cluster(regions=('eu', 'us'))
    scrape = lambda r: lambda t: [s for i in range(20) for s in ((S('up', host=f'{r}{i}'), 1), (S('req_total', host=f'{r}{i}'), t - 1.7e9))]
    links = [rig.send(scrape(r), region=r) for r in ('eu', 'us')]
    rig.install({'a.yaml': [group('g', '15s', record('fleet:rate', 'sum(rate(req_total[1m]))'), record('host:rate', 'rate(req_total[1m])'),
                                  record('host:slow', 'rate(req_total[1m]) < 0.9'))]})
    time.sleep(35)
    start = int(time.time()) // 15 * 15
    time.sleep(30)
    links[0].stalled = not CONTROL
    time.sleep(75)

    def graphs(steps):
        ask = lambda expr: rig.api('engine1', '/api/v1/query_range', query=expr, start=start, end=start + 15 * (steps - 1), step=15)
        return {expr: [round(float(v)) for r in ask(expr)['data']['result'] for _, v in r['values']] for expr in WANT}
    before = graphs(7)
    rig.say('recorded by 0.4.1:', before)
    if not CONTROL and min(before['fleet:rate']) == 40:
        raise NoScene('no low sum was recorded')

    nodes = [n for n in rig.procs if n != 'alertmanager']
    earlier_raw = rig.commands['raw']
    rig.stop(*nodes)
    for name in nodes:
        rig.start(name, present, *rig.commands[name][1:])
    rig.ready(*nodes)
    upgraded = graphs(7)
    time.sleep(20)
    links[0].stalled = False
    wrong = lambda: {expr: points for expr, points in graphs(10).items() if points != [WANT[expr]] * 10}
    rig.wait(lambda: time.sleep(2) or not wrong(), 180)
    left = wrong()

    rig.stop(*nodes)
    rig.start('raw', *earlier_raw)
    time.sleep(10)
    status, answer = call(rig.url('raw') + '/api/v1/query?query=fleet:rate&timeout=5s')
    return upgraded != before or left or status == 200, f'read alike after the upgrade: {upgraded == before}; not mended: {left}; 0.4.1 then answers {status} {answer[:200]}'


run(story)
