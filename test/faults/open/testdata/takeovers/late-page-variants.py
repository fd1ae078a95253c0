#!/usr/bin/env python3
"""32.2, 32.7 and 32.14 by other triggers. A host is 75 s late, and has an incident of 30 s that is over when its backlog comes. It must page.
  inflight: the engine dies as its page is on the way, and that request is lost.   lost: that one request is lost, and nobody dies.
  failing: the rule's queries fail from before the backlog until 135 s after, and the engine that has the group is killed meanwhile.
  edit: they fail so, and the rule's annotation is edited meanwhile.   both: they fail so, and both engines are killed and restarted.
  labelset: later times fail with 'same labelset' for 30 s.   amdown: no engine reaches Alertmanager for 40 s from the backlog.
  nokill: the queries fail, and nothing else.   control: no fault."""
from paging import *
MODE = sys.argv[1] if sys.argv[1:] else 'amdown'


def story(rig):
    raw, am = Link(rig, 'raw-link', 'raw'), Link(rig, 'am-link', 'alertmanager')
    start = rig.start
    rig.start = lambda name, *c: start(name, *[rig.url('am-link') if w == rig.url('alertmanager') else w for w in c])
    rig.cluster(engines=2, flags={'raw': ('--advertise', rig.url('raw-link'))})
    began, state = float('inf'), {'fail': False, 'failed': 0, 'dropped': 0}
    late = rig.send(lambda t: [(S('errors', host='b'), int(began + 5 <= t < began + 35))])
    twin = lambda t: [(S('errors', host='a', x='2'), STALE if t == began + 75 else 0)] * (MODE == 'labelset' and began + 45 <= t <= began + 75)
    rig.send(lambda t: [(S('errors', host='a', x='1'), 0)] + twin(t))
    rules = lambda s: {'a.yaml': [group('g', '15s', alert('Errors', 'label_replace(errors, "x", "", "", "") > 0', annotations={'summary': s}))]}
    rig.install(rules('one'))
    time.sleep(25)
    engine = rig.rule('Errors')['engine']

    def queries(data):
        if state['fail'] and b'label_replace' in data and b'catalog' not in data and b'Errors' not in data:
            state['failed'] += 1
            state[data.split(b' HTTP')[0][:40]] = 1
            raise OSError

    def pages(data):
        if MODE == 'amdown' and began + 70 < time.time() < began + 115:
            state['dropped'] += 1
            raise OSError
        if MODE in ('inflight', 'lost') and b'"Errors"' in data and not state['dropped']:
            state['dropped'] = 1
            if MODE == 'inflight':
                rig.kill(engine)
            rig.say('dropped', data[-330:])
            raise OSError
    raw.watch, am.watch = queries, pages
    began = grid(15, time.time() + 2, time.time() + 20)[0]
    sleep_until(began)
    late.stalled = True
    sleep_until(began + 70)
    state['fail'] = MODE in ('failing', 'edit', 'both', 'nokill')
    sleep_until(began + 75)
    late.stalled = False
    if state['fail']:
        time.sleep(110)
        rig.say('health', rig.rule('Errors').get('health'), state, len(rig.paged('Errors')))
        if not state['failed'] or rig.paged('Errors'):
            raise NoScene('the queries did not fail')
        if MODE == 'failing':
            rig.kill(engine)
        if MODE == 'edit':
            rig.install(rules('two'))
        if MODE == 'both':
            rig.kill(*rig.engines)
            for e in rig.engines:
                rig.start(e)
        time.sleep(25)
        state['fail'] = False
    paged = rig.wait(lambda: rig.paged('Errors'), 100)
    time.sleep(25)
    return len(rig.paged('Errors')) != 1, f'{MODE}: {len(rig.paged("Errors"))} pages for one incident; {state}'


run(story)
