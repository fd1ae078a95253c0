#!/usr/bin/env python3
"""While each request to the bucket takes 4 s, every raw query is refused as if the store were down (A13, A16).

Writes are acknowledged meanwhile. `control` has a bucket that takes 1.5 s. It needs $MINIO. Takes about 3 minutes.
"""
from harness import *


def scene(c):
    proxy = Proxy(c, c.minio())
    c.lay_out(raw=["--bucket=" + c.bucket(proxy.address), "--logs=16"]).start()
    acknowledged = senders(c, 48)
    c.install("default", "sum(m)", history="1h")
    c.wait()
    for delay in (1.5, 1.5, 1.5) if CONTROL else (1.5, 3, 4):
        proxy.before = lambda method, path, delay=delay: time.sleep(delay * random.uniform(0.95, 1.05))
        time.sleep(20)
    began, replies = time.time(), []
    while time.time() < began + 60:
        replies.append(ask(c.engines[0], 'm{host="h1"}'))
    refused = [body["error"] for status, body in replies if status != 200]
    written = sum(t > began for t in acknowledged.values())
    return len(refused) > len(replies) / 2, "%d of 48 hosts had writes taken; %d of %d queries of one series were refused %s" % (written, len(refused), len(replies), refused[-1:])


run(scene)
