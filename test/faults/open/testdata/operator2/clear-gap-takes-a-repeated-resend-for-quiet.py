#!/usr/bin/env python3
"""`clear-gap` ends the warning while a healthy agent is resending at full speed. Answers then lack samples, and say nothing. About 7 minutes.

The agent is killed when it has resent 30 of 49 hours, and is back at once. It begins again at the newest hour, and the store counts
none of those repeats as mended, so they pass for 2 minutes of quiet. The control kills nothing.
"""
from harness import *
from harness import _sample
from concurrent.futures import ThreadPoolExecutor
HOSTS, SERIES = 8, 1500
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
    until("most of the resend", lambda: whole * 0.62 < (q().value or 0) < whole, 400, 3)
    if not CONTROL:
        c.agents[0].kill()
        c.agents[0].start().ready()
    code, output = command("store", "clear-gap", "--url", c.raw.url, "--all", timeout=900)
    say(code, output)
    answer = answered(c.url, "sum(count_over_time(m7[50h]))", time=end, source="store")
    plain = answered(c.url, "sum(count_over_time(m7[50h]))", time=end)
    return any(a.value != whole and not a.warnings for a in (answer, plain)), f"{whole} samples, or a warning", f"{plain}, and from the store {answer}"


play(scene)
