#!/usr/bin/env python3
"""An engine with no checkpoint (new, or emptied) starts on a disk with 8 MiB free, or 120 with that argument. Every install is then refused. Control: the disk is empty. Takes 2 minutes."""
from tiers import *

own_mounts()
QUERIES = ["sum by (id) (%s)" % m for m in "abcd"]


def scene(c):
    c.small_disk("engine-1", 1500)
    c.plain(engines=2, engine=["--memory=256MiB"])
    now = int(time.time()) // 15 * 15000
    series = [{"__name__": m, "host": "h%d" % (i % 4), "id": str(i)} for m in "abcd" for i in range(500)]
    c.write("agent-0", [(s, [(t, random.random()) for t in range(now - 600000, now, 60000)]) for s in series])
    c.every(15, lambda t: c.write("agent-0", [(s, [(t, 1)]) for s in series]))
    c.install(QUERIES)
    c.wait()
    unserved = lambda: {q: a.get("error") for q in QUERIES if (a := c.query("engine-0", q, source="summary"))["status"] != "success"}
    if unserved():
        raise NoScene(unserved())
    e = c["engine-1"]
    e.kill()
    for name in os.listdir(e.data):
        path = os.path.join(e.data, name)
        shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
    if not CONTROL:
        with open(os.path.join(e.data, "filler"), "wb") as f:
            os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(e.data).free - ((120 if "120" in sys.argv else 8) << 20))
    e.start()
    time.sleep(12)
    code, text = c.cli("plan", "install", c.file(QUERIES + ["max(a)"]))
    say(code, text[:900])
    found = until(None, lambda: unserved() and (time.sleep(15) or unserved()), 50, 2) or {}
    say(found, [(g["number"], g["state"], g["reason"]) for g in c.generations()])
    say(c.cli("status")[1][-1500:])
    return found or code, "the install exits %d, and the healthy engine refuses source=summary for %d of 4 queries" % (code, len(found))


run(scene)
