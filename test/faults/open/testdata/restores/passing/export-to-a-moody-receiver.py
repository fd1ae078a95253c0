#!/usr/bin/env python3
"""A receiver goes wrong in one way after another, and the export is killed. Every sound sample must arrive. About 5 minutes.

usage: [mock|prometheus|ordered|victoria] [flaky] [control]. `flaky` only refuses a third of the requests at random for 42 s, as one bad backend of three does.
 `ordered` is a Prometheus that takes nothing out of order. The control never goes wrong.
"""
import collections
from outside import *
KIND = next((a for a in sys.argv[1:] if a not in ("control", "flaky")), "mock")


dice = random.Random(71)


def uvar(b, i):
    n = s = 0
    while True:
        n, s, i = n | (b[i] & 127) << s, s + 7, i + 1
        if b[i - 1] < 128:
            return n, i


def unsnappy(b):
    out, i = bytearray(), uvar(b, 0)[1]
    while i < len(b):
        tag, i = b[i], i + 1
        n = tag >> 2
        if tag & 3 == 0:
            if n >= 60:
                n, i = int.from_bytes(b[i:i + n - 59], "little"), i + n - 59
            out, i = out + b[i:i + n + 1], i + n + 1
            continue
        w = [0, 1, 2, 4][tag & 3]
        off, i = int.from_bytes(b[i:i + w], "little"), i + w
        n, off = ((n & 7) + 4, off | (tag >> 5) << 8) if w == 1 else (n + 1, off)
        for _ in range(n):
            out.append(out[-off])
    return bytes(out)


def fields(b):
    i = 0
    while i < len(b):
        k, i = uvar(b, i)
        n, i = (8, i) if k & 7 == 1 else uvar(b, i)
        yield k >> 3, b[i:i + n] if k & 7 else n
        i += n if k & 7 else 0


def decode(body):
    for _, s in fields(unsnappy(body)):
        labels = {d[1].decode(): d[2].decode() for k, v in fields(s) if k == 1 for d in [dict(fields(v))]}
        which = labels["k"] if labels["__name__"] == "m" else "probe"
        yield from ((labels["host"], which, dict(fields(v))[2] // 1000) for k, v in fields(s) if k == 2)


def check(rig):
    rig.store()
    agent, real = rig.agent(), None
    if KIND == "victoria":
        listen = f"{ADDRESS}:{free_port()}"
        real = rig.start("vm", os.environ["VICTORIAMETRICS"], "-httpListenAddr", listen, "-storageDataPath", rig.path("vm"), "-memory.allowedBytes=256MiB", url="http://" + listen, ready="/health")
    elif KIND != "mock":
        real = rig.receiver("0s" if KIND == "ordered" else "1h")
    url, mood, got, sent, over, requests = real and real.url, ["well"], collections.Counter(), {}, threading.Event(), collections.Counter()

    def answer(request, body):
        m, samples = "well" if CONTROL else mood[0], list(decode(body))
        requests[m] += 1
        if m == "flaky" and dice.random() < 1 / 3:
            return 400, "no"
        if m.isdigit():
            return int(m), "out of order sample: too old"
        if m == "400 but for empty" and samples or m == "small" and len(samples) > 7:
            return 413 if m == "small" else 400, "no"
        if not CONTROL and any(h == "poison" for h, _, _ in samples):
            return 400, "invalid"
        code, text = call(url + "/api/v1/write", body, WRITE_HEADERS) if real else (204, "")
        if code // 100 == 2:
            got.update(samples)
        if m == "mute":
            raise OSError()
        return code or 502, text
    export = rig.export(f"http://{rig.serve(answer)}/api/v1/write")

    def sender():
        while not over.wait(1):
            t = int(time.time())
            keys = [(f"h{h}", str(k)) for h in range(6) for k in range(4)] + [("poison", "0"), ("h0", f"once{t}")]
            write(agent.url, [({"__name__": "m", "host": h, "k": k}, [(t, t % 1000)]) for h, k in keys])
            sent.update({(h, k, t): mood[0] for h, k in keys if h != "poison"})
    threading.Thread(target=sender, daemon=True).start()
    time.sleep(8)
    for m in ["flaky"] * 3 + ["well"] if "flaky" in sys.argv else ["400", "well", "small", "404", "409", "kill", "well", "mute", "400 but for empty", "term", "well", "429", "401", "413", "well", "down", "well"]:
        print(m, len(sent), len(got), flush=True)
        if m in ("kill", "term"):
            export.kill() if m == "kill" else export.terminate()
            export.wait()
            export = export.again()
        elif m == "down":
            if real:
                stop(real), time.sleep(5), real.again()
        else:
            mood[0] = m
        time.sleep(14)
    over.set()
    time.sleep(2)
    within(90, lambda: not sent.keys() - got.keys())
    have = got
    if real:
        if KIND == "victoria":
            call(url + "/internal/force_flush"), time.sleep(3)
        have = {(s["metric"]["host"], s["metric"]["k"], int(t)) for s in result(url, "m[1h]", time=time.time() + 60, nocache=1) for t, v in points(s) if v == t % 1000}
    missing = sorted(k for k in sent if k not in have)
    print(rig.log("export")[-5000:], dict(requests), missing[:20], sep="\n")
    return missing, f"{len(sent)} sound samples, missing {dict(collections.Counter(sent[k] for k in missing))}, {sum(n - 1 for n in got.values())} repeats, {sum(requests.values())} requests"


main(check)
