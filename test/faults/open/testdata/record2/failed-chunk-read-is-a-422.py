#!/usr/bin/env python3
"""A raw node answers 422 `execution`, and not 503, when the bucket fails it for a moment over a block's chunks (C5, M3).

The bucket answers 503 SlowDown for chunks. The same query works once that ends.
With `control` it does so for the blocks' indexes instead. It needs $MINIO. Takes under a minute.
"""
from harness import *
import glob, rig


def scene(c):
    proxy = Proxy(c, c.minio())
    c.lay_out(engines=0, aggregators=0, controllers=0, raw=["--bucket=" + c.bucket(proxy.address), "--logs=1", "--max-memory=256MiB"]).start()
    t = now()
    write(c.agents[0], [({"__name__": "m", "host": "h%d" % h}, [(t - 15000 * i, 1) for i in range(40, 0, -1)]) for h in range(4)])
    write(c.agents[0], [({"__name__": "p", "host": "p", "__replica__": r}, [(t - 15000 * i, 1) for i in range(40, 0, -1)]) for r in "ab"])
    body, name = rig.float_histogram([0.1] * 500), rig.labels({"__name__": "filler", "host": "filler"})
    for batch in range(400):  # The filler spares the wait of half an hour for a cut.
        if glob.glob(c.folder + "/minio/terrace/**/checksums", recursive=True):
            break
        rig.store(c.raws[0].url + "/api/v1/write?direct=true", [field(1, name + b"".join(rig.at(t + 250 * batch + i, body) for i in range(250)))])
    until(lambda: rig.blocks(c.raw_url), 30, "a cut")
    write(c.agents[0], [({"__name__": "m", "host": "h%d" % h}, [(t, 1)]) for h in range(4)])
    c.raws[0].stop().start().ready()
    part = "/index" if CONTROL else "/chunks/"
    proxy.before = lambda method, path: (503, b"<Error><Code>SlowDown</Code></Error>") if method == "GET" and part in path else None
    queries = [form % metric for metric in "mp" for form in ("%s", "count_over_time(%s[1h])", "sum(rate(%s[10m]))")]
    replies = {q: ask(c.raws[0], q) for q in queries}
    proxy.before = lambda method, path: None
    if any(ask(c.raws[0], q)[0] != 200 for q in queries):
        raise NoScene("the queries did not work afterwards")
    wrong = [str(body)[:200] for status, body in replies.values() if status == 422]
    return wrong, "%s, and then 200 for all %s" % ({q: status for q, (status, _) in replies.items()}, wrong[-1:])


run(scene)
