#!/usr/bin/env python3
"""A region is cut off for 75 s, while exports run to another Terrace and to Prometheus. Both must end with the mended sums, and with
no hidden label. An export that holds nothing back must count the points that changed. Needs PROMETHEUS. Takes 8 minutes."""
from paging import *

WANT = {'fleet:rate': 40, 'sum(host:rate)': 40, 'count(host:slow) or vector(0)': 0}


def receivers(rig):
    rig.node('raw', 'other-raw')
    rig.ready('other-raw')
    rig.start('other-agent', rig.terrace, 'agent', '--id', 'other-agent', '--data', rig.path('other-agent'), '--listen', rig.addr('other-agent'),
              '--raw-url', rig.url('other-raw'))
    config = rig.put('receiver.yml', {'storage': {'tsdb': {'out_of_order_time_window': '1h'}}})
    for name in ('patient', 'hasty'):
        rig.start(name, os.environ['PROMETHEUS'], '--config.file', config, '--storage.tsdb.path', rig.path(name),
                  '--web.listen-address', rig.addr(name), '--web.enable-remote-write-receiver')
    rig.ready('other-agent', 'patient', 'hasty')
    for to, flags in (('other-agent', ()), ('patient', ()), ('hasty', ('--hold-recorded', '0s'))):
        rig.start('export-' + to, rig.terrace, 'export', '--url', rig.url('raw'), '--to', rig.url(to) + '/api/v1/write', '--cursors', rig.path('to-' + to), *flags)


def story(rig):
    rig.quiet = True
    rig.cluster(regions=('eu', 'us'))
    receivers(rig)
    scrape = lambda r: lambda t: [s for i in range(20) for s in ((S('up', host=f'{r}{i}'), 1), (S('req_total', host=f'{r}{i}'), t - 1.7e9))]
    links = [rig.send(scrape(r), region=r) for r in ('eu', 'us')]
    rig.install({'a.yaml': [group('g', '15s', record('fleet:rate', 'sum(rate(req_total[1m]))'), record('host:rate', 'rate(req_total[1m])'),
                                  record('host:slow', 'rate(req_total[1m]) < 0.9'))]})
    time.sleep(45)
    start = int(time.time()) // 15 * 15
    links[0].stalled = not CONTROL
    time.sleep(75)
    links[0].stalled, back = False, time.time()

    def wrong(at):
        ask = lambda expr: rig.api(at, '/api/v1/query_range', query=expr, start=start, end=start + 90, step=15)
        got = {expr: [round(float(v)) for r in ask(expr)['data']['result'] for _, v in r['values']] for expr in WANT}
        return {expr: points for expr, points in got.items() if points != [WANT[expr]] * 7}
    rig.wait(lambda: time.sleep(2) or not wrong('other-raw'), 150)
    left = {'terrace': wrong('other-raw')}
    rig.say(f'the other Terrace was judged {time.time() - back:.0f} s after the backlog')
    sleep_until(start + 90 + 270)
    left['prometheus'] = wrong('patient')
    hidden = [n for at in ('other-raw', 'patient', 'hasty') for n in rig.api(at, '/api/v1/labels')['data'] if n.startswith('__') and n != '__name__']
    counted = {to: 'changed after' in open(rig.path(f'export-{to}.log')).read() for to in ('other-agent', 'patient', 'hasty')}
    is_counted = counted == {'other-agent': False, 'patient': False, 'hasty': not CONTROL}
    return any(left.values()) or hidden or not is_counted, f'wrong: {left}; hidden labels: {hidden}; changes were counted: {counted}'


run(story)
