#!/usr/bin/env python3
"""Runs rules on 3 raw nodes over MinIO, with 2 engines, 40 hosts and a real Alertmanager, through the fault that the argument names.
A real Prometheus gets every sample on time. Each recorded point, page and ALERTS sample is compared with its results.
The fault lasts from 60 s to 240 s. `control` has none. Needs TERRACE, MINIO, ALERTMANAGER and PROMETHEUS. Takes 9 minutes."""
from paging import *
import math, datetime
FAULTS = set(sys.argv[1].split('+'))
END = int(os.environ.get('END', 465))
INF = 1e9
INCIDENTS = {'eu0': [(-INF, INF)], 'us1': [(90, 150)], 'eu19': [(100, 160)], 'us2': [(120, INF)], 'eu3': [(-INF, 130)], 'us4': [(270, 315)],
             'eu5': [(75, 105), (165, 195)], 'us19': [(-INF, 200)], 'eu6': [(30, 215)], 'eu7': [(30, 70)]}
# name: (expression, the same on raw series, for, annotations)
ALERTS = {'Broken': ('broken > 0', None, 0, {}), 'BrokenFor': ('broken > 0', None, 45, {}),
          'Chained': ('host:broken2 > 0', 'broken > 0', 0, {}),
          'Idle': ('host:rate < 0.5', 'rate(req_total[1m]) < 0.5', 0, {}),
          'Low': ('fleet:rate < 70', 'sum(rate(req_total[1m])) < 70', 0, {}),
          'Always': ('fleet:rate > 70', 'sum(rate(req_total[1m])) > 70', 0, {}),
          'Many': ('sum(broken) > 5', None, 0, {}), 'Gone': ('absent_over_time(up{host="eu19"}[1m])', None, 0, {})}
if 'patience' in FAULTS:
    ALERTS['Many0'] = ('sum(broken{host!~".*19"} or 0 * up) > 4', None, 0, {'terrace_patience': '0s'})
    ALERTS['ManyD'] = (ALERTS['Many0'][0], None, 0, {})
    ALERTS['Many1m'] = (ALERTS['Many0'][0], None, 0, {'terrace_patience': '1m'})
RAW = {'host:rate': 'rate(req_total[1m])', 'region:rate': 'sum by (region) (rate(req_total[1m]))', 'fleet:rate': 'sum(rate(req_total[1m]))',
       'fleet:avg': 'avg_over_time(sum(rate(req_total[1m]))[1m:15s])', 'host:broken2': 'broken * 2', 'edited': 'sum(temp)', 'after:edited': 'sum(temp) * 10',
       'odd:max': 'max(temp) + count(temp)', 'added': 'sum(temp) + 1'}
STALE = struct.unpack('<d', struct.pack('<Q', 0x7ff0000000000002))[0]
RICH = {}
if 'rich' in FAULTS:  # The metric `served` of every host comes by the late sender of its region, as by another shard of one queue.
    RICH = {'quiet': 'up unless on (host) (rate(req_total[1m]) > 1.8)', 'top': 'topk(3, req_total{region="eu"} % 97)', 'nobody': 'absent_over_time(up{host="eu19"}[30s])',
            'past': 'sum(temp offset 2m)', 'sub': 'max_over_time(sum(temp)[2m:15s])', 'jobs': 'job_open', 'ratio': 'rate(req_total[1m]) / rate(served[1m])',
            'renamed': 'label_replace(broken{region="eu"}, "host", "x$1", "host", "(.*)")'}
    RAW.update(RICH)
    RAW['jobs:count'] = 'count(job_open)'
    ALERTS.update({'Quiet': ('quiet', RICH['quiet'], 0, {}), 'Ratio': ('ratio > 1.3', RICH['ratio'] + ' > 1.3', 0, {}),
                   'RawRatio': (RICH['ratio'] + ' > 1.3', None, 0, {}), 'Open': ('job_open > 0', None, 0, {}), 'OpenChained': ('jobs > 0', 'job_open > 0', 0, {}),
                   'Unserved': ('up{host=~".*1"} unless on (host) last_over_time(served[30s])', None, 0, {}),
                   'Renamed': ('renamed > 0', RICH['renamed'] + ' > 0', 0, {}), 'Nobody': ('nobody', RICH['nobody'], 0, {}),
                   'Sum': ('sum by (host) (broken offset 1m) > 0', None, 0, {})})


def files(factor):
    alerts = [alert(n, e + (' and vector(1)' if factor == 2 and n == 'Many' else ' < 9' if factor == 2 and n == 'BrokenFor' else ''), w and f'{w}s', annotations=a) for n, (e, _, w, a) in ALERTS.items()]
    return {'a.yaml': [group('g1', '15s', record('host:rate', RAW['host:rate']), record('region:rate', RAW['region:rate']), record('host:broken', 'broken'),
                             record('edited', f'sum(temp) * {factor}'), *[record('added', RAW['added'])] * (factor - 1)), group('odd', '10s', record('odd:max', RAW['odd:max']))],
            'b.yaml': [group('g2', '15s', record('fleet:rate', 'sum(region:rate)'), record('host:broken2', 'host:broken * 2'), record('after:edited', 'edited * 10')),
                       group('g3', '30s', record('fleet:avg', 'avg_over_time(fleet:rate[1m])'))],
            **({'r.yaml': [group('rich', '15s', *(record(n, e) for n, e in RICH.items())), group('rich2', '15s', record('jobs:count', 'count(jobs)'), query_offset='30s')]} if RICH else {}),
            'c.yaml': [group('alerts', '15s', *alerts)]}


def story(rig):
    os.makedirs(rig.path('minio', 'terrace'))
    keys = rig.put('keys', '[default]\naws_access_key_id = tester\naws_secret_access_key = tester-secret\n')
    rig.start('minio', 'env', 'MINIO_ROOT_USER=tester', 'MINIO_ROOT_PASSWORD=tester-secret', 'HOME=' + rig.dir, os.environ['MINIO'], 'server', '--quiet', '--address', rig.addr('minio'), rig.path('minio'))
    rig.alertmanager()
    rig.prometheus()
    rig.until(lambda: call(rig.url('minio') + '/minio/health/cluster')[0] == 200, 90, 'MinIO')
    raws, engines = ['raw1', 'raw2', 'raw3'], ['engine1', 'engine2']
    store = ['--raw-url', ','.join(map(rig.url, raws))]
    upper = [*store, '--controllers', rig.url('controller')]
    node = lambda role, name, *flags: rig.start(name, rig.terrace, role, '--id', name, '--data', rig.path(name), '--listen', rig.addr(name), *flags)
    for r in raws:
        node('raw', r, f'--bucket=s3://terrace/store?endpoint={rig.url("minio")}&credentials={keys}', '--logs=3')
    rig.ready(*raws)
    node('controller', 'controller', *store)
    for r in ('eu', 'us'):
        node('aggregator', 'aggregator-' + r, '--region', r, *upper)
        node('agent', 'agent-' + r, '--region', r, *store)
    for e in engines:
        node('engine', e, *upper, '--alertmanager', rig.url('alertmanager'), *['--alert-patience', '5m'] * ('patience' in FAULTS))
    rig.ready(*engines, 'agent-eu', 'agent-us')
    zero = math.ceil((time.time() + 15) / 15) * 15

    def scrape(region, numbers):
        def at(t):
            if RICH and 19 in numbers:
                for i in range(20):
                    if (t + i) % 15 == 0:
                        yield S('served', host=f'{region}{i}', region=region), 2 * (t - zero + 1000)
                if (t + 19) % 15 == 0 and t - zero < 120:
                    yield S('job_open', host=region + '19', region=region), STALE if t - zero >= 105 else 1
            for i in numbers:
                if (t + i) % 15 == 0:
                    h, x = f'{region}{i}', t - zero
                    for name, v in (('up', 1), ('req_total', 2 * (x + 1000) + 5 * math.sin(x / 40 + i)), ('temp', (x * 7 + i * i) % 101),
                                    ('broken', int(any(a <= x < b for a, b in INCIDENTS.get(h, ()))))):
                        yield S(name, host=h, region=region), v
        return at
    links, copies = {}, {}
    for r in ('eu', 'us'):
        copies[r] = Sender(rig, [rig.url('prometheus')], scrape(r, range(19)), 1, 200)
        copies[r + '19'] = Sender(rig, [rig.url('prometheus')], scrape(r, [19]), 1, 200)
        links[r] = Sender(rig, [rig.url('agent-' + r)], scrape(r, range(19)), 1, 200)
        links[r + '19'] = Sender(rig, [rig.url('agent-' + r)], scrape(r, [19]), 1, 200)

    def install(factor):
        for name, groups in files(factor).items():
            rig.put('mine/' + name, {'groups': groups})
        began = time.time() - zero
        rig.say(rig.cli('plan', 'install', '--url', rig.url('engine1'), '--evaluate', rig.path('mine')))
        return began, time.time() - zero
    rig.quiet = True
    installed, edit = install(1), None
    rig.say('zero', zero, 'installed', installed, rig.dir)

    def at(t, what):
        sleep_until(zero + t)
        rig.say(f't={time.time() - zero:.0f}', what)
    at(60, f'the fault begins: {FAULTS}')
    owners = {g['name']: g.get('engine') for g in rig.groups()}
    rig.say(owners)
    dead = []
    if FAULTS & {'late', 'patience'}:
        links['eu19'].stalled = links['us19'].stalled = True
    if 'region' in FAULTS:
        links['eu'].stalled = links['eu19'].stalled = True
    if 'regionkill' in FAULTS:
        dead += ['agent-eu', 'aggregator-eu']
    if 'bucket' in FAULTS:
        rig.tell('minio', signal.SIGSTOP)
    if 'raw' in FAULTS:
        dead += ['raw2']
    if 'engines' in FAULTS:
        dead += engines
    if 'controller' in FAULTS:
        dead += ['controller']
    if 'allraw' in FAULTS:
        dead += raws
    if 'aggregators' in FAULTS:
        dead += ['aggregator-eu', 'aggregator-us']
    if 'verylate' in FAULTS:
        links['eu19'].stalled = links['us19'].stalled = True
    if 'dead' in FAULTS:
        links['eu19'].dead = copies['eu19'].dead = True
    rig.kill(*dead)
    if 'rolling' in FAULTS:
        for i, n in enumerate([*engines, *raws, 'controller', 'aggregator-eu', 'agent-eu', 'aggregator-us', 'agent-us', *engines]):
            at(62 + i * 14, 'restarting ' + n)
            rig.stop(n)
            rig.start(n)
            rig.ready(n)
    if 'freeze' in FAULTS:
        at(97, 'freezing the engine of g1')
        rig.tell(owners['g1'], signal.SIGSTOP)
    if 'edit' in FAULTS:
        at(125, 'edit')
        edit = install(2)
        rig.say('edited', edit)
    if 'stagger' in FAULTS:
        threading.Timer(zero + 215 - time.time(), lambda: [setattr(links[n], 'stalled', True) for n in ('us', 'eu19', 'us19')]).start()
    if 'engine' in FAULTS:
        at(140, 'killing the engine of the alerts')
        dead.append(next(g['engine'] for g in rig.groups() if g['name'] == 'alerts'))
        rig.kill(dead[-1])
    if 'late' in FAULTS:
        at(165, 'the late hosts send their backlogs, and are late again')
        links['eu19'].stalled = links['us19'].stalled = False
        at(180, '')
        links['eu19'].stalled = links['us19'].stalled = True
    at(240, 'the fault ends')
    for n in {'minio', *engines} - set(dead):
        rig.tell(n, signal.SIGCONT)
    for l in [*links.values(), *copies.values()]:
        l.stalled = l.dead = False
    if 'stagger' in FAULTS:
        for name, delay in ('us', 20), ('eu19', 50), ('us19', 80):
            links[name].stalled = True
            threading.Timer(delay, setattr, (links[name], 'stalled', False)).start()
    for n in dead:
        rig.start(n)

    def table(result):
        return {(s['metric'].get('host') or s['metric'].get('region', ''), round(t - zero, 3)): float(v) for s in result for t, v in s['values']}

    def truth(expr, step, first, last, phase=0):
        first = zero + math.ceil((first - phase) / step) * step + phase
        return table(rig.api('prometheus', '/api/v1/query_range', query=expr, start=first, end=zero + last, step=step)['data']['result'])

    def points(last):
        bad, count = [], 0
        for name, expr in RAW.items():
            got = table(rig.query(name + '[30m]'))
            if name == 'added':
                if got and (not edit or min(t for _, t in got) < edit[0] - 10):
                    bad.append((name, 'before its install', min(got)))
                if not edit:
                    continue
            first = edit[1] + 15 if name == 'added' else installed[1] + (75 if name == 'fleet:avg' else 15)
            want = truth(expr, {'fleet:avg': 30, 'odd:max': 10}.get(name, 15), first, last, min((t for _, t in got), default=0))  # Each group has a phase of its own.
            for k in sorted(set(want) | {k for k in got if first <= k[1] <= last}):
                factors = [1] if not edit or 'edited' not in name or k[1] < edit[0] - 10 else [2] if k[1] > edit[1] + 5 else [1, 2]
                count += 1
                if k not in got or k not in want or not any(math.isclose(got[k], want[k] * f, rel_tol=1e-9) for f in factors):
                    bad.append((name, k, got.get(k), want.get(k)))
            # A graph must not show what a withdrawn point left behind, so this reads through the look-back too.
            if name in RICH:
                shown = table(rig.api('engine1', '/api/v1/query_range', query=name, start=zero + 30, end=zero + last, step=15)['data']['result'])
                want = truth(expr, 15, 30, last)
                bad += [(name + ' graph', k, shown.get(k), want.get(k)) for k in sorted(set(shown) | set(want)) if not math.isclose(shown.get(k, -1), want.get(k, -1), rel_tol=1e-9)]
        return bad, count
    right = None
    for t in range(255, END - 20, 15):
        sleep_until(zero + t)
        try:
            bad, _ = points(240)
        except NoScene as e:
            bad = [str(e)]
        if bad and right:
            rig.say('points were right, and are wrong again', bad[:4])
        right = None if bad else right or t
        if bad:
            rig.say(f't={t}: {len(bad)} wrong', bad[:2])
    sleep_until(zero + END)
    bad, count = points(END - 60)
    rig.say(f'POINTS: {len(bad)} of {count} wrong; those of the fault were right by t={right}', bad[:12])
    wrong = []
    stamp = lambda s: round(datetime.datetime.fromisoformat(s.replace('Z', '+00:00')).timestamp() - zero)
    for name, (expr, raw, wait, _) in ALERTS.items():
        true = truth(raw or expr, 15, installed[1], END - 15)
        firing = {(h, t) for h, t in true if all((h, t - d) in true for d in range(0, wait + 1, 15))}
        stored = table(rig.query(f'ALERTS{{alertname="{name}",alertstate="firing"}}[30m]'))
        differ = sorted(k for k in firing ^ set(stored) if installed[1] + 15 + wait <= k[1] <= END - 60)
        if differ:
            wrong.append(f'ALERTS of {name}')
            rig.say('ALERTS differs', name, [(k, 'extra' if k in stored else 'missing') for k in differ][:14])
        mine = [p for p in rig.pages if p['labels']['alertname'] == name]
        for h in sorted({h for h, _ in firing} | {p['labels'].get('host', '') for p in mine}):
            want = sorted([('F', t) for g, t in firing if g == h and (h, t - 15) not in firing] + [('R', t + 15) for g, t in firing if g == h and (h, t + 15) not in firing and t < END - 15], key=lambda e: e[1])
            got = [(p['status'][0].upper(), round(p['at'] - zero), stamp(p['startsAt' if p['status'] == 'firing' else 'endsAt'])) for p in mine if p['labels'].get('host', '') == h]
            same = [w[0] for w in want] == [g[0] for g in got] and all(g[1] >= w[1] - 15 * (w[1] < 90) for w, g in zip(want, got))
            if not same:
                wrong.append(f'{name}/{h}')
            print('   ', 'ok  ' if same else 'DIFF', name, h, 'true', *(f'{a}{t:.0f}' for a, t in want), '| paged', *(f'{a}{t}({s})' for a, t, s in got))
    own = [(p['labels'], p['status'], round(p['at'] - zero), p['annotations'].get('summary')) for p in rig.pages if p['labels']['alertname'] not in ALERTS]
    print('OWN', *own, sep='\n    ')
    print('health', [(r['name'], r.get('lastError')) for g in rig.groups() for r in g['rules'] if r['health'] != 'ok'])
    json.dump(rig.pages, open(rig.path('pages.json'), 'w'))
    false = own and not FAULTS & {'region', 'regionkill', 'bucket', 'allraw'}
    if (bad or wrong) and os.environ.get('HOLD'):
        print('holding', rig.ports, rig.ip, flush=True)
        time.sleep(int(os.environ['HOLD']))
    return bad or wrong or false, f'{len(bad)} of {count} points wrong; alerts that differ: {wrong}; {len(own)} notifications of Terrace\'s own'


run(story)
