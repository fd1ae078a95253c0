#!/usr/bin/env python3
"""A region is cut off for 105 s, and then sends its backlog. The points that rules recorded meanwhile must become right, by every
way of reading them, and stay so when all nodes are killed. With `kill`, the engine also dies as the backlog arrives. Takes 6 minutes."""
from paging import *

WANT = {'fleet:rate': 40, 'sum(host:rate)': 40, 'fleet:again': 40, 'count(host:slow) or vector(0)': 0}


def story(rig):
    rig.cluster(regions=('eu', 'us'))
    links = [rig.send(lambda t, r=r: [s for i in range(20) for s in ((S('up', host=f'{r}{i}'), 1), (S('req_total', host=f'{r}{i}'), t - 1.7e9))], region=r) for r in ('eu', 'us')]
    rig.quiet = True
    rig.install({'a.yaml': [group('g', '15s', record('fleet:rate', 'sum(rate(req_total[1m]))'), record('hostrate', 'rate(req_total[1m])'), record('host:rate', 'hostrate'),
                                  record('host:slow', 'rate(req_total[1m]) < 0.9'), alert('Busy', 'host:rate{host="eu0"} > 0.9'), alert('Idle', 'rate(req_total[1m]) < 0.9'))],
                 'b.yaml': [group('reader', '15s', record('fleet:again', 'sum(host:rate)'))]})
    rig.cli('plan', 'install', '--url', rig.url('engine1'), '--owner', 'graphs', rig.put('graphs.yaml', {'queries': [{'name': 'q', 'expr': 'sum(hostrate)'}]}))
    time.sleep(45)
    start = int(time.time()) // 15 * 15

    def graph(expr, at='engine1', **more):
        answer = rig.api(at, '/api/v1/query_range', query=expr, start=start, end=start + 90, step=15, **more)
        return [round(float(v)) for r in answer['data']['result'] for _, v in r['values']]

    def wrong():
        got = {(expr, 'store'): (graph(expr, source='store'), want) for expr, want in WANT.items()}
        got |= {(expr, 'pushed down'): (graph(expr), want) for expr, want in WANT.items()}
        got['fleet:rate', 'raw node'] = graph('fleet:rate', 'raw'), 40
        got['sum(hostrate)', 'summary'] = graph('sum(hostrate)', source='summary'), 40
        return {k: points for k, (points, want) in got.items() if points != [want] * 7}

    links[0].stalled = not CONTROL
    time.sleep(105)
    rig.say('in the cut:', wrong())
    links[0].stalled, back = False, time.time()
    if 'kill' in sys.argv:
        rig.kill('engine1'), time.sleep(5), rig.start('engine1'), rig.ready('engine1')
    rig.wait(lambda: time.sleep(2) or not wrong(), 180)
    left, took = wrong(), time.time() - back
    for name in ('engine1', 'aggregator-eu'):
        rig.say(name, [l for l in call(rig.url(name) + '/metrics')[1].splitlines() if l[0] != '#' and ('terrace_rule_' in l or 'stand' in l or 'sources_behind' in l)])
    nodes = [n for n in rig.procs if n != 'alertmanager']
    rig.kill(*nodes)
    for name in nodes:
        rig.start(name)
    rig.ready(*nodes)
    time.sleep(20)
    after = wrong()
    names = rig.api('engine1', '/api/v1/labels')['data']
    return left or after, f'{took:.0f} s after the backlog, wrong: {left}; after a crash of all nodes: {after}; pages {pages(rig, back)}; labels {names}'


run(story)
