#!/usr/bin/env python3
"""One owner's `error: 0` sends another owner's installed query to raw until the next fold, though its summary is exact (P4, P5, P7). No fault. About 1 minute.

One owner has 140 queries, with sum(rate(requests_total{team="a"}[5m])) among them. Another installs sum(rate(requests_total[5m])) with `error: 0`.
With `control` it gives no error target."""
from paging import *


def story(rig):
    rig.cluster()
    url, own = rig.url('engine1'), 'sum(rate(requests_total{team="a"}[5m]))'
    rig.send(lambda t: [(S('requests_total', host=f'h{h}', team=team), t) for h in range(4) for team in 'ab'], 15, 1800)

    def install(owner, queries):
        rig.cli('plan', 'install', '--url', url, '--owner', owner, rig.put(owner + '.yaml', {'queries': queries}))
        rig.cli('wait', '--url', url, '--timeout', '100s')

    def refresh():
        end = int(time.time()) // 60 * 60 - 60
        return rig.api('engine1', '/api/v1/query_range', query=own, start=end - 900, end=end, step=60)['terrace']
    install('platform', [{'name': 'own', 'expr': own}] + [{'name': f'q{m}', 'expr': f'sum(m{m})'} for m in range(139)])
    first = refresh()
    if first['source'] != 'summary' or first['error']['relative']:
        raise NoScene(f'at first: {first}')
    install('billing', [{'name': 'total', 'expr': 'sum(rate(requests_total[5m]))', **({} if CONTROL else {'error': 0})}])
    answers = [time.sleep(3) or refresh() for _ in range(10)]
    raw = [a for a in answers if a['source'] != 'summary']
    problems = rig.api('engine1', '/api/terrace/v1/status').get('problems')
    return raw, f'{len(raw)} of 10 refreshes in the 30 s after wait came from raw, and status has the problems {problems}: {answers[-1]}'


run(story)
