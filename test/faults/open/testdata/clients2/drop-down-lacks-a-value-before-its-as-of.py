#!/usr/bin/env python3
"""A planned drop-down lacks a value whose sample is in its range and was acknowledged before its as_of, even after `terrace wait`.
About 60 s. With `control` the sample is just before a multiple of 30 s, and not just after. Needs TERRACE."""
from harness import *

def check(rig):
    rig.store()
    agent, engine = rig.agent(), rig.engine()
    now = int(time.time())
    series = lambda version: {"__name__": "build_info", "host": "h", "version": version}
    write(agent.url, [(series("old"), [(t, 1) for t in range(now - 3600, now, 15)])])
    rig.terrace("plan", "install", "--url", engine.url, rig.file("q.yml", {"queries": [{"name": "v", "expr": "label_values(build_info, version)"}]}))
    rig.terrace("wait", "--url", engine.url)
    time.sleep(31 - time.time() % 30)
    at = int(time.time()) // 30 * 30 + (-1 if CONTROL else 1)
    write(agent.url, [(series("new"), [(at, 1)])])
    acknowledged = time.time()
    rig.terrace("wait", "--url", engine.url)
    form = {"match[]": "build_info", "start": now - 3600, "end": int(acknowledged) + 1}
    got, raw = (json.loads(call(engine.url + "/api/v1/label/version/values?" + urllib.parse.urlencode(dict(form, **more)))[1]) for more in ({}, {"source": "store"}))
    print(f"sample at {at}, acknowledged at {acknowledged:.3f}, range ends at {form['end']}\n{got}")
    if raw["data"] != ["new", "old"] or got["terrace"]["source"] != "summary" and CONTROL:
        raise Broken(f"{raw}")
    return got["terrace"]["as_of"] > acknowledged and got["data"] != raw["data"], f"the drop-down has {got['data']}, and the store {raw['data']}"

main(check)
