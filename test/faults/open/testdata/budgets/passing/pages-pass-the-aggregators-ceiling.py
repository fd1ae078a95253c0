"""B5, M1, M3: the native histograms of quiet routes take an aggregator past its ceiling while history is built.
All routes but one ended ENDED hours ago. Each has one request a minute, and a burst every three hours. The control has no bursts, which keeps the histograms out of pages.
MEMORY is the aggregator's --memory. ROUTES, BUCKETS, HOURS, HOSTS, QUERIES and OWN (routes that only one host has) change the scene."""
import os, re, struct, time
from harness import *
ROUTES, BUCKETS, HOURS, HOSTS, QUERIES, OWN, ENDED = (int(os.environ.get(k, v)) for k, v in dict(ROUTES=20, BUCKETS=240, HOURS=12, HOSTS=4, QUERIES=1, OWN=0, ENDED=3).items())
zigzag = lambda n: varint(n << 1 ^ n >> 63)


def samples(end, seed):
    r, counts, out = random.Random(seed), [1] * BUCKETS, []
    for minute in range(HOURS * 60, 0, -1):
        for _ in range(400 if minute % 180 == 90 and not CONTROL else 1):
            counts[r.randrange(BUCKETS)] += 1
        deltas = b"".join(zigzag(b - a) for a, b in zip([0] + counts, counts))
        out.append(field(4, b"\x08" + varint(sum(counts)) + b"\x19" + struct.pack("<d", sum(counts) * 0.7) + b"\x20" + zigzag(3) + b"\x30\x00" +
                         field(11, b"\x08" + zigzag(-80) + b"\x10" + varint(BUCKETS)) + field(12, deltas) + b"\x78" + varint(end - minute * 60000)))
    return b"".join(out)


def scene(c):
    c.lay_out(agents=HOSTS, aggregator=["--memory=" + os.environ.get("MEMORY", "64MiB")], engine=["--disk=512GiB"]).start()
    node, peak, kinds = c.aggregators[0], [0], [samples(now() - 3600000 * ENDED * (seed > 0), seed) for seed in range(5)]
    for host in range(HOSTS):
        for route in range(ROUTES):
            labels = dict(__name__="request_seconds", host="h%d" % host, route="r%d" % (route + OWN * host * ROUTES))
            body = field(1, b"".join(field(1, field(1, k.encode()) + field(2, v.encode())) for k, v in sorted(labels.items())) + kinds[route and 1 + (host + route) % 4])
            reply = fetch(c.agents[host].url + "/api/v1/write", varint(len(body)) + b"\xfc" + struct.pack("<I", len(body) - 1) + body, {"Content-Encoding": "snappy", "Content-Type": "application/x-protobuf"})
            if reply[0] != 204:
                raise NoScene(reply)
    ceiling = float(re.search(r"(?m)^terrace_\w*memory_ceiling_bytes (\S+)$", fetch(node.url + "/metrics")[1])[1]) / 2**20

    def watch():
        if node.process.poll() is None:
            peak[0] = max(peak[0], int(re.search(r"RssAnon:\s+(\d+)", open("/proc/%d/status" % node.process.pid).read())[1]) >> 10)
            if peak[0] > 4000:  # to spare the machine
                node.kill()
    c.every(0.01, watch)
    time.sleep(2)
    began = time.time()
    code, out = c.install("default", *["histogram_quantile(0.99, sum by (route) (rate(request_seconds[%dm])))" % (5 + i) for i in range(QUERIES)])
    if code:
        raise NoScene(out)
    code, out = terrace("wait", "--url", c.engines[0].url, "--timeout", os.environ.get("WAIT", "60s"))
    return peak[0] > ceiling, "the aggregator's private memory reached %d MiB, and its ceiling is %d. After %d s: %s" % (peak[0], ceiling, time.time() - began, out.strip().splitlines()[-1][-300:])


run(scene)
