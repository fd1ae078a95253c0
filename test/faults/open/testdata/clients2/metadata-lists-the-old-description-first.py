#!/usr/bin/env python3
"""With several logs, /api/v1/metadata puts an old description before the newest, and limit_per_metric=1 gives only the old. About 5 s.

Pods send OTLP metrics as gauges. Their successors, with other ids, send them as sums with another help text.
With `control` the store has one log. Needs TERRACE."""
from harness import *

def check(rig):
    raw, agent = rig.store("--logs=1" if CONTROL else "--logs=16"), rig.agent()
    for age in "old", "new":
        for i in range(20):
            data = {"dataPoints": [{"timeUnixNano": str(time.time_ns()), "asInt": "1"}]}
            kind = {"gauge": data} if age == "old" else {"sum": dict(data, aggregationTemporality=2, isMonotonic=True)}
            body = {"resourceMetrics": [{"resource": {"attributes": [{"key": "service.instance.id", "value": {"stringValue": f"{age}-{i}"}}]},
                                         "scopeMetrics": [{"metrics": [dict(kind, name=f"orders{i}_total", description=age)]}]}]}
            if call(agent.url + "/api/v1/otlp/v1/metrics", json.dumps(body).encode(), {"Content-Type": "application/json"})[0] != 200:
                raise Broken("a write failed")
    data = json.loads(call(raw.url + "/api/v1/metadata?limit_per_metric=1")[1])["data"]
    old = [name for name, variants in data.items() if variants[0]["help"] == "old"]
    return old, f"{len(old)} of {len(data)} metrics have the old type and help first"

main(check)
