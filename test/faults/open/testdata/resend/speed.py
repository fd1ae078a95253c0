#!/usr/bin/env python3
"""Times a resend after a restore: speed.py HOSTS SERIES_PER_HOST HOURS. It shows no bug. TERRACE names the binary, and PYTHONPATH the folder above."""
import re
from harness import *
hosts, count, hours = map(int, sys.argv[1:4])


def scene(c):
    c.lay_out(engines=0, aggregators=0, controllers=0).start()
    raw, agent, backup, start = c.raws[0], c.agents[0], c.folder + "/backup", now() - hours * 3600000
    until(lambda: write(agent, [({"__name__": "m", "host": "h"}, [(now(), 1)])])[0] == 204, 60, "a write")
    must("backup", raw.data + "/store", backup)
    for t in range(start, start + hours * 3600000, 600000):
        samples = b"".join(field(2, b"\x09" + struct.pack("<d", u % 977) + b"\x10" + varint(u)) for u in range(t, t + 600000, 15000))
        for host in range(hosts):
            names = lambda i: b"".join(field(1, field(1, k) + field(2, v)) for k, v in ((b"__name__", b"m%d" % (i % 50)), (b"host", b"h%d" % host), (b"i", b"%d" % i)))
            body = b"".join(field(1, names(i) + samples) for i in range(count))
            body = varint(len(body)) + b"\xfc" + struct.pack("<I", len(body) - 1) + body
            until(lambda: fetch(agent.url + "/api/v1/write", body, {"Content-Encoding": "snappy", "Content-Type": "application/x-protobuf"}, 40)[0] == 204, 60, "a write")
    raw.stop()
    must("restore", "--replace", backup, raw.data + "/store")
    raw.start().ready()
    resent = lambda: float(re.search(r"\nterrace_agent_samples_resent_total (\S+)", fetch(agent.url + "/metrics")[1])[1])
    until(resent, 60, "the resend's start")
    began, total = time.time(), hosts * count * hours * 240
    until(lambda: resent() >= total, 200, "its end")
    return False, "%d samples in %.1f s" % (total, time.time() - began)


run(scene)
