#!/usr/bin/env python3
"""An engine that died during an outage of the store, and starts as the store returns, pages again for alerts that have just been resolved.

20 alerts end while the raw node is frozen for 100 s. Each must get one page and one resolve. The engine starts $LEAD seconds (0) before
the store returns. `control` leaves it dead. Takes 4 minutes."""
from paging import *


def story(rig):
    rig.cluster(engines=2)
    rig.quiet, ended = True, [1e10]
    rig.send(lambda t: [s for i in range(20) for s in ((S('up', host=f'h{i}'), 1), (S('broken', host=f'h{i}'), int(t < ended[0])))])
    rig.install({'a.yaml': [group('g', '15s', alert('Broken', 'broken > 0'), alert('BrokenFor', 'broken > 0', '15s'))]})
    rig.until(lambda: rig.paged('BrokenFor'), 90, 'the page')
    time.sleep(20)
    owner, zero = rig.rule('Broken')['engine'], time.time()
    ended[0] = zero + 40
    rig.tell('raw', signal.SIGSTOP)
    sleep_until(zero + 50)
    rig.kill(owner)
    if not CONTROL:
        threading.Timer(50 - float(os.environ.get('LEAD', 0)), rig.start, [owner]).start()
    sleep_until(zero + 100)
    rig.tell('raw', signal.SIGCONT)
    time.sleep(60)
    got = [p for p in pages(rig, zero) if p[2] > 0]
    return any(p[0].startswith('Broken') and p[1] == 'firing' for p in got), f'pages: {sorted({(*p, got.count(p)) for p in got}, key=lambda p: p[2])}'


run(story)
