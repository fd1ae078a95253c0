#!/usr/bin/env python3
"""The bucket pauses for 25 s and is then healthy. QUIET seconds later (10) the leading controller is killed. Times the takeover. Needs $MINIO."""
from harness import *
import re
def scene(c):
    c.lay_out(controllers=2, raw=["--bucket=" + c.bucket(c.minio())]).start()
    senders(c, 16)
    until(lambda: c.install("default", "sum(m)")[0] == 0, 30, "the install")
    c.wait()
    leader = lambda: re.findall(r"(controller-\d) leads", terrace("status", "--url", c.engines[0].url)[1])
    if not CONTROL:
        c.others[0].send_signal(signal.SIGSTOP), time.sleep(25), c.others[0].send_signal(signal.SIGCONT)
    seen, end = [], time.time() + int(os.environ.get("QUIET", 10))
    while time.time() < end:
        l = leader()
        if seen[-1:] != [l]: seen.append(l)
        time.sleep(2)
    old = until(leader, 60, "a leader")
    c.controllers[int(old[0][-1])].kill()
    began = time.time()
    until(lambda: leader() not in ([], old), 170)
    return time.time() - began > 25, "the takeover took %.0f s; leaders before: %s" % (time.time() - began, seen)
run(scene)
