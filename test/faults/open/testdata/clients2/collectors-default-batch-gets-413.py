#!/usr/bin/env python3
"""An idle default agent gives 413 to an OTLP batch that is within every documented limit, and the collector drops it. About 30 s.

The batch has 8,192 points, which is the collector's default batch size. Each is a histogram of BOUNDS bounds with HTTP attributes.
With `control` the same points come in batches of 1,024. Needs TERRACE and COLLECTOR."""
from harness import *
BOUNDS = int(os.environ.get("BOUNDS", 40))

def check(rig):
    raw = rig.store("--max-memory=6GiB")
    agent = rig.agent()
    collector = rig.collector("collector", agent.url)
    write(agent.url, [({"__name__": "first"}, [(time.time(), 1)])])
    attributes = lambda d: [{"key": k, "value": {"stringValue": v}} for k, v in d.items()]
    def resource(pod):
        return {"resource": {"attributes": attributes({"service.name": "checkout", "service.instance.id": f"627cc493-f310-47de-96bd-{pod:012}"})},
                "scopeMetrics": [{"metrics": [{"name": "http.server.request.duration", "unit": "s", "histogram": {"aggregationTemporality": 2, "dataPoints": [
                    {"attributes": attributes({"http.request.method": "GET", "http.response.status_code": "200", "http.route": f"/api/v1/orders/{route}",
                                               "network.protocol.version": "1.1", "url.scheme": "https"}),
                     "timeUnixNano": str(int(time.time()) * 10**9), "count": str(BOUNDS + 1), "sum": 1, "bucketCounts": ["1"] * (BOUNDS + 1),
                     "explicitBounds": list(range(1, BOUNDS + 1))} for route in range(128)]}}]}]}
    per = 8 if CONTROL else 64
    for first in range(0, 64, per):
        body = json.dumps({"resourceMetrics": [resource(p) for p in range(first, first + per)]}).encode()
        code, text = call(collector.url + "/v1/metrics", body, {"Content-Type": "application/json"})
        if code != 200:
            raise Broken(f"the collector answered {code}: {text}")
        time.sleep(1)
    count = lambda: number(raw.url, "count(http_server_request_duration_seconds_count)")
    within(60, lambda: count() == 8192 or "Dropping data" in rig.log("collector"))
    print(*[line[line.find('"error"'):][:400] for line in rig.log("collector").splitlines() if "Dropping data" in line], sep="\n")
    return count() != 8192, f"{count():.0f} of 8192 histograms are stored; a batch has {len(body) / 2**20:.1f} MiB of JSON and {per * 128 * (BOUNDS + 3)} series"

main(check)
