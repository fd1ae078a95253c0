#!/usr/bin/env python3
"""While each request to the bucket takes 1.5 s, no plan can be installed, and status says that no log takes writes (P3, T3).

All writes are acknowledged meanwhile. `control` has a bucket that takes 0.2 s. It needs $MINIO. Takes about 2 minutes.
"""
from harness import *

DELAY = float(os.environ.get("DELAY", 0.2 if CONTROL else 1.5))


def scene(c):
    proxy = Proxy(c, c.minio())
    c.lay_out(raw=["--bucket=" + c.bucket(proxy.address), "--logs=6"]).start()
    acknowledged = senders(c, 18)
    c.install("default", "sum(m)", history="1h")
    c.wait()
    proxy.before = lambda method, path: time.sleep(DELAY)
    time.sleep(50)
    began = time.time()
    problems = [line for line in terrace("status", "--url", c.engines[0].url)[1].splitlines() if "no writes" in line]
    installs = [c.install("team", "max(m)", history="1h") for _ in range(5)]
    until(lambda: min(acknowledged.values()) > began, 10, "writes through the slow bucket")
    failed = [out.splitlines()[-1] for code, out in installs if code]
    return len(failed) == 5 or problems, "every host's writes were taken; %d of 5 installs failed %s; status said %s" % (len(failed), failed[-1:], problems)


run(scene)
