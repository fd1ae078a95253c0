#!/usr/bin/env python3
"""An engine restarts between a rollout's two passes (30.7).
Takes about 40 s. With `roll`, it then runs as $RELEASE6, and as $TERRACE again."""
import harness
from harness import *

QUERIES = ['sum by (svc) (rate(m%d[5m]))' % m for m in range(20)]


def scene(c):
    c.lay_out().start()
    engine, aggregator, agent = c.engines[0], c.aggregators[0], c.agents[0]
    end = now() // 60000 * 60 - 600
    for h in range(20):
        times = range(end - 10 * 3600, end, 60)
        series = [({'__name__': 'm%d' % m, 'host': 'h%d' % h, 'svc': 's%d' % (h % 5)}, [(t * 1000, (t - times[0]) * (m + h + t // 3600 % 7)) for t in times]) for m in range(20)]
        assert write(agent, series)[0] == 204

    time.sleep(16)  # A round sees the writes, so that the rollout needs no repair.

    def day(query, source, step=60):
        status, body = ask(engine, query, start=end - 23 * 3600, end=end, step=step, source=source, max_lag='10m')
        return status == 200 and {s['metric']['svc']: [(t, float('%.9g' % float(v))) for t, v in s['values']] for s in body['data']['result']}

    def late(hours):
        at = end - hours * 3600 - 7
        assert write(agent, [({'__name__': 'm%d' % m, 'host': 'h0', 'svc': 'late%d' % hours}, [(at * 1000 - 60000, 1), (at * 1000, 61)]) for m in range(20)])[0] == 204

    def compare(what):
        engine.ready()
        c.wait()
        for step in 60, 15:
            wrong = [q for q in QUERIES if not day(q, 'summary', step) or day(q, 'summary', step) != day(q, 'store', step)]
            assert not wrong, (what, step, wrong)
        print(what + ': all graphs equal the store\'s')

    threading.Thread(target=c.install, args=('team', *QUERIES), kwargs={'history': '24h'}).start()
    while not all(day(q, 'summary') for q in QUERIES):
        time.sleep(.01)
    aggregator.send(signal.SIGSTOP)
    before = [day(q, 'summary') for q in QUERIES]
    assert all(len(v) == 600 for b in before for v in b.values()), 'a short graph with no warning'
    partial = sum(not day(q, 'summary', 15) for q in QUERIES)
    if not all(before) or not partial:
        raise NoScene('not between the passes')
    engine.stop().start()
    until(lambda: day(QUERIES[0], 'summary'), 10)
    kept = sum(day(q, 'summary') == was for q, was in zip(QUERIES, before))
    engine.stop()
    aggregator.send(signal.SIGCONT)
    late(5), late(20)
    if 'roll' in sys.argv:
        own, harness.TERRACE = harness.TERRACE, os.environ['RELEASE6']
        engine.start()
        harness.TERRACE = own
        compare('0.5.0')
        engine.stop()
        late(4), late(19)
    engine.start()
    compare('this release')
    return kept < len(QUERIES), '%d of %d day graphs were kept, and %d lacked finer steps' % (kept, len(QUERIES), partial)


run(scene)
