#!/usr/bin/env python3
"""One agent with 12 hosts of 1,500 series needs over 5 minutes to resend 49 hours, on an idle bucket. About 9 minutes.

It took them in about four times as fast. The control has 3 hosts.
"""
from harness import *
from harness import _sample
from concurrent.futures import ThreadPoolExecutor
HOSTS, SERIES = 3 if CONTROL else 12, 1500
def scene(folder):
    url = minio(folder)
    c = Cluster(folder, raws=1, bucket=url("terrace"), raw_flags=["--logs", "1"])
    w = c.agents[0].write
    write(w, [({"__name__": "live", "host": "h0"}, [(time.time(), 1)])])
    must("backup", c.store, f"{folder}/backup")
    end = int(time.time())//15*15 - 60
    labs = [[b"".join(part(1, part(1, k.encode()) + part(2, v.encode())) for k, v in sorted({"__name__": f"m{s%100}", "host": f"h{h}", "i": str(s)}.items())) for s in range(SERIES)] for h in range(HOSTS)]
    for hr in range(49, 0, -1):
        pts = [b"".join(_sample(t, (t-end+200000)*k + random.randrange(10)) for t in range(end-hr*3600+15, end-(hr-1)*3600+1, 15)) for k in range(7)]
        def one(h):
            body = b"".join(part(1, l + pts[i%7]) for i, l in enumerate(labs[h]))
            packed = number(len(body)) + b"\xfc" + struct.pack("<I", len(body) - 1) + body
            while True:
                code, b = http(w, packed, {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"})
                if code == 204: return
                if code not in (0, 503): raise Harness(str((code, b)))
                time.sleep(1)
        with ThreadPoolExecutor(2) as p: list(p.map(one, range(HOSTS)))
        if hr % 10 == 0: say("hour", hr)
    q = lambda: ask(c.raw.url, "sum(count_over_time(m7[50h]))", time=end)
    whole = HOSTS * 15 * 49 * 240
    until("all samples", lambda: q().value == whole)
    must("restore", "--replace", f"{folder}/backup", c.store)
    began = time.time()
    back = until(None, lambda: q().value == whole, 600, 10)
    took = time.time() - began
    return took > 315, "every sample back within 5 minutes", f"{'all' if back else 'not all'} back after {took:.0f} s"


play(scene)
