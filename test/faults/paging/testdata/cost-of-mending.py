#!/usr/bin/env python3
"""Prints the processor time that 500 recording and 500 alerting rules take. All read 400 hosts, of which 4 are always 30 to 120 s late.
Ten alerts keep changing. It also times the page of an alert on the whole fleet, with and without `for`. Takes 8 minutes."""
from paging import *


def story(rig):
    rig.cluster()
    rig.quiet, breaks = True, time.time() + 150
    host = lambda i, t: [(S('up', host=f'h{i}'), 1), (S('bad', host=f'h{i}'), int(i == 9 and t > breaks))] + [
        (S(f'm{m}_total', host=f'h{i}', zone=f'z{i % 10}'), t - 1.7e9) for m in range(10)]
    rig.send(lambda t: [s for i in range(400) if i % 100 for s in host(i, t)], step=15, history=330)

    def late(i, lag):
        t = (int(time.time()) - 450) // 15 * 15
        while rig.alive():
            sleep_until(t + lag)
            write(rig.url('agent-eu'), [(l, t, v) for l, v in host(i, t)])
            t += 15
    for n in range(4):
        threading.Thread(target=late, args=(100 * n, 30 + 30 * n), daemon=True).start()
    rate = lambda m: f'sum by (zone) (rate(m{m}_total[5m]))'
    files = {f'{g}.yaml': [group('g', '1m', *(record(f'r:g{g}:m{m}', f'{rate(m)} * {g + 1}') for m in range(10)),
                                 *(alert(f'A{g}_{m}', f'{rate(m)} > {g + 100}' + (' * (time() % 120 < bool 60)' if g < 10 and m == 0 else ''), '5m') for m in range(10)))] for g in range(50)}
    files['fleet.yaml'] = [group('g', '15s', alert('Fleet', 'sum(bad) > 0'), alert('FleetFor', 'sum(bad) > 0', '2m'), alert('Host', 'bad > 0'))]
    rig.install(files)
    time.sleep(150)
    cpu = lambda: {n: sum(map(int, open(f'/proc/{p.pid}/stat').read().split()[13:15])) for n, p in rig.procs.items()}
    before = cpu()
    time.sleep(180)
    rig.say('seconds of processor time a minute', {n: round((t - before[n]) / 300, 2) for n, t in cpu().items()})
    rig.say([l for l in call(rig.url('engine1') + '/metrics')[1].splitlines() if l.startswith('terrace_rule_')])
    rig.say(points(rig, 'r:g0:m0{zone="z0"}', time.time()))
    rig.say(str(rig.api('engine1', '/api/v1/status/tsdb', limit=14)['data'])[:900])
    rig.wait(lambda: rig.paged('FleetFor'), 120)
    return False, f'pages {pages(rig, breaks)}'


run(story)
