#!/usr/bin/env python3
"""While a fold is partial, a query that the small plan serves whole is read from raw at steps under a minute (P4, P6). No fault. About 1 minute.

One owner has 140 queries. A team installs one more, which goes to the small plan, and `terrace wait` returns. The first owner then installs with
--rebuild, which folds the edit in. The team's graph of an hour at 15 s is refreshed all along. With `control` the edit has been folded before."""
from paging import *


def story(rig):
    rig.cluster()
    url, expr = rig.url('engine1'), lambda m: f'sum by (svc) (m{m})'
    rig.send(lambda t: [(S(f'm{m}', host=f'h{h}', svc=f's{h}'), t % 997 + m) for m in range(141) for h in range(4)], 60, 3 * 3600)

    def install(owner, metrics, *flags):
        rig.cli('plan', 'install', '--url', url, '--owner', owner, *flags, rig.put(owner + '.yaml', {'queries': [{'name': f'q{m}', 'expr': expr(m)} for m in metrics]}))
        rig.cli('wait', '--url', url, '--timeout', '150s')

    def refresh(**more):
        end = int(time.time()) // 15 * 15 - 60
        return rig.api('engine1', '/api/v1/query_range', query=expr(140), start=end - 3600, end=end, step=15, **more)['terrace']
    install('platform', range(140))
    install('team', [140], *['--rebuild'] * CONTROL)
    first = refresh()
    if first['source'] != 'summary':
        raise NoScene(f'after wait: {first}')
    fold, count, raw, could = threading.Thread(target=install, args=('platform', range(140), '--rebuild')), 0, [], set()
    fold.start()
    while fold.is_alive():
        count, got = count + 1, refresh()
        if got['source'] != 'summary':
            raw.append((time.time(), got))
            could.add(refresh(source='summary')['generation'])
        time.sleep(.03)
    if refresh()['generation'] <= first['generation']:
        raise NoScene('there was no fold')
    if not raw:
        return False, f'all {count} refreshes came from summaries'
    return True, (f'{len(raw)} of {count} refreshes read raw samples, over {raw[-1][0] - raw[0][0]:.1f} s, while generation {first["generation"]} had every pane '
                  f'(source=summary was served by {sorted(could)}): {raw[0][1]}')


run(story)
