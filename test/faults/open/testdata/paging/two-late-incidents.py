#!/usr/bin/env python3
"""R14. Host b is late, and has two incidents. No engine reaches Alertmanager for a minute, while the first one's resolve is due. Each must page. 4 minutes.
  kill: both are late, and the group's engine dies in the outage.   punctual: the first paged on time, before the host fell behind.
  large: one late incident, and for 60 s only requests with alerts are refused.   control: as the mode, with no outage."""
from paging import *
MODE = next((word for word in sys.argv[1:] if word != "control"), "punctual")


def story(rig):
    am, start, large = Link(rig, 'am-link', 'alertmanager'), rig.start, [False]
    rig.start = lambda name, *c: start(name, *[rig.url('am-link') if w == rig.url('alertmanager') else w for w in c])
    rig.cluster(engines=1 + (MODE == 'kill'))

    def watch(data):
        if large[0] and (b'"labels"' in data or b' ' * 200 in data):
            raise OSError
    am.watch, began = watch, float('inf')
    spans = {'kill': [(5, 20), (35, 50)], 'punctual': [(-20, 10), (35, 50)], 'large': [(5, 35)]}[MODE]
    late = rig.send(lambda t: [(S('errors', host='b'), int(any(began + a <= t < began + b for a, b in spans)))])
    rig.send(lambda t: [(S('errors', host='a'), 0)])
    rig.install({'a.yaml': [group('g', '15s', alert('Errors', 'errors > 0'))]})
    time.sleep(5)
    began = grid(15, time.time() + 22, time.time() + 40)[0]
    sleep_until(began)
    late.stalled = True
    sleep_until(began + 73)
    am.cut, large[0] = MODE == 'punctual' and not CONTROL, MODE == 'large' and not CONTROL
    sleep_until(began + 75)
    late.stalled = False
    if MODE == 'kill':
        rig.until(lambda: rig.paged('Errors'), 30, 'the first page')
        am.cut = not CONTROL
        sleep_until(began + 100)
        rig.kill(rig.rule('Errors')['engine'])
    sleep_until(began + 135)
    am.cut = large[0] = False
    time.sleep(60)
    starts, resolves = [p['startsAt'] for p in rig.paged('Errors')], len(rig.paged('Errors', 'resolved'))
    return len(starts) != len(spans), f'{MODE}: pages {starts} and {resolves} resolves for {len(spans)} incidents; firing now: {len(rig.firing("Errors"))}'


run(story)
