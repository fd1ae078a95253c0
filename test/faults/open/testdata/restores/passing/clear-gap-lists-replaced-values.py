#!/usr/bin/env python3
"""Limit A: an agent that no store knows is down, and second values get in. clear-gap must list each, also after a kill. About 3 minutes.

usage: [bucket] [control]. The control sends no second values.
"""
from harness import *
BUCKET = "bucket" in sys.argv


def scene(folder):
    url = BUCKET and minio(folder)
    c = Cluster(folder, raws=1 + BUCKET, bucket=url and url("s"), raw_flags=["--logs=3"] * BUCKET)
    now = int(time.time())
    rows = lambda v, n: [({"__name__": "m", "host": f"h{h}"}, [(now - 300 + i, v) for i in range(n)]) for h in range(5)]
    write(c.agents[0].write, [({"__name__": "m", "host": "a"}, [(now, 1)])])
    must("backup", c.store, f"{folder}/backup")
    unknown = c.node("agent", 1, 9201, *c.raw_url).ready()
    write(unknown.write, rows(111, 20))
    unknown.kill(), [r.stop() for r in c.raws]
    if BUCKET:
        c.store = url("t")
        for r in c.raws:
            r.args[r.args.index("--bucket") + 1] = c.store
    else:
        shutil.rmtree(c.store)
    must("restore", f"{folder}/backup", c.store)
    [r.start() for r in c.raws]
    began = time.time()
    if not CONTROL:
        write(c.agents[0].write, rows(222, 4), 150)
    say(f"second values got in after {time.time() - began:.0f} s")
    unknown.start().ready()
    until("the resend", lambda: ask(c.raw.url, 'sum(count_over_time(m{host=~"h."}[1h]))', draw="true").value == 100, 60)
    clear = ("store", "clear-gap", "--url", c.raw.url, "--all")
    listed = lambda out: len(re.findall("was 111, and is now 222", out))
    first = must(*clear, "--dry-run")
    say(first)
    [r.kill() for r in c.raws], [r.start() for r in c.raws], time.sleep(30)
    got, want = (listed(first), listed(must(*clear))), 0 if CONTROL else 20
    return got != (want, want), f"{want} listed before and after the kill", str(got)


play(scene)
