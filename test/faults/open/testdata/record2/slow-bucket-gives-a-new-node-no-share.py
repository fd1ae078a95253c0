#!/usr/bin/env python3
"""While each request to the bucket takes 1.1 s, a raw node that starts never gets a log (S1).

Two raw nodes share 4 logs. One is restarted. `control` has a bucket that takes 0.8 s. It needs $MINIO. Takes about 4 minutes.
"""
from harness import *

DELAY = 0.8 if CONTROL else 1.1


def scene(c):
    proxy = Proxy(c, c.minio())
    c.lay_out(raws=2, engines=0, aggregators=0, controllers=0, raw=["--bucket=" + c.bucket(proxy.address), "--logs=4"]).start()
    shared = lambda: len(set(owners(c))) == 2
    until(shared, 90, "logs on both raw nodes")
    senders(c, 12)
    c.raws[1].stop()
    until(lambda: not shared(), 60, "the handover")
    proxy.before = lambda method, path: time.sleep(DELAY)
    c.raws[1].start().ready()
    began = time.time()
    if until(shared, 180):
        return False, "raw-1 had a log %.0f s after it was ready" % (time.time() - began)
    return True, "raw-1 has been ready for 180 s, and raw-0 still has all 4 logs"


run(scene)
