#!/usr/bin/env python3
"""Two replicas evaluate a rule group every 5 s at the same times. On BOTH an alert fires at T, is resolved at T+5, and fires again at T+10.
The leader's queue with that series is 13 s late, and sends the three samples in one request. The alert must be there after T.
About a minute. With `control` it does not fire again."""

from common import *


def check(rig):
    rig.cluster()
    steady, alert = {"__name__": "job:up:sum", "job": "app"}, {"__name__": "ALERTS", "job": "app", "alertname": "Errors", "alertstate": "firing"}
    start = int(time.time()) + 1
    T = start + 25
    life = [(T, 1), (T + 5, STALE)] + ([] if CONTROL else [(T + 10, 1)])

    def queue(replica, labels, requests):
        for at, samples in requests:
            time.sleep(max(0, at - time.time()))
            remote_write(rig.agents[0], [(dict(labels, __replica__=replica), [s]) for s in samples])

    times = range(start, start + 50, 5)
    queues = [
        threading.Thread(target=queue, args=a)
        for a in [
            ("a", steady, [(t, [(t, 1)]) for t in times]),
            ("b", steady, [(t + 0.5, [(t, 1)]) for t in times]),
            ("b", alert, [(s[0] + 0.5, [s]) for s in life]),
            ("a", alert, [(T + 13, life)]),
        ]
    ]
    [q.start() for q in queues], [q.join() for q in queues]
    time.sleep(3)
    answer = ask(rig.engine, "ALERTS", start=T + 1, end=T + 4, step=1, max_lag=0)
    print(T, answer, result(rig.raw, "ALERTS[2m]"))
    return not answer["data"]["result"], f"both replicas had the alert firing; Terrace has {len(answer['data']['result'])} series in that interval"


main(check)
