#!/usr/bin/env python3
"""Some hosts stay late while a dashboard refreshes planned queries whose points join panes of different times, or parts.

They must come from summaries, in under 300 ms. With `control` no host is late. Takes 2 minutes.
"""
import collections, json, os, threading, time
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).parent.parent / "cortex"))
from rings import CONTROL, main, now_ms, say

HOSTS, LATE = 400, 0 if CONTROL else int(os.environ.get("LATE", 70)) * 1000  # 1% of the fleet in the brief
QUERIES = [
    {"name": "plain", "expr": "sum(jobs)"},
    {"name": "change", "expr": "sum(jobs) - sum(jobs offset 1m)"},
    {"name": "p99", "expr": "histogram_quantile(0.99, sum by (path, le) (rate(h_bucket[5m])))", "groups": 250000, "groups_per_agent": 20000, "history": "1h"},
]


def play(scene):
    with open(f"{scene.folder}/queries.json", "w") as f:
        json.dump({"queries": QUERIES}, f)
    cluster = scene.terrace(agents=2, engines=2, flags=["--queries", f.name])
    began, stop, seen = now_ms(), threading.Event(), collections.defaultdict(list)

    def write(host, times):
        series = [{"__name__": "jobs"}] + [{"__name__": "h_bucket", "path": path, "le": le} for path in "ab" for le in ("1", "2", "+Inf")]
        cluster.write([(dict(s, host=f"h{host}"), [(t, ((t - began) // 1000 + 9999) * (n + 1)) for t in times]) for n, s in enumerate(series)], host % 2)

    def send(host):
        stop.wait(host * 7 % HOSTS * 15 / HOSTS)
        while not stop.is_set():
            write(host, [now_ms() - LATE])
            stop.wait(15)

    def refresh(query, graph):
        while not stop.wait(1):
            start = time.time()
            end = int(start) // 15 * 15
            answer = cluster.query(query["expr"], **({"start": end - 600, "end": end, "step": 15} if graph else {}))
            seen[query["name"], "graph" if graph else "instant"].append((answer.get("terrace", {}).get("source"), time.time() - start))

    for host in range(HOSTS):
        write(host, range(began - LATE - 1_200_000, began - LATE, 15_000))
        threading.Thread(target=send, args=(host,), daemon=True).start()
    cluster.run("wait")
    time.sleep(25)
    for query in QUERIES:
        for graph in (False, True):
            threading.Thread(target=refresh, args=(query, graph), daemon=True).start()
    time.sleep(75)
    stop.set()
    for panel, answers in sorted(seen.items()):
        say(*panel, dict(collections.Counter(source for source, _ in answers)), f"slowest {max(took for _, took in answers):.1f} s")
    answers = sum(seen.values(), [])
    raw, slow = sum(source != "summary" for source, _ in answers), sum(took > 1 for _, took in answers)
    return raw + slow > 3, f"expected fast answers from summaries; of {len(answers)}, {raw} needed raw and {slow} took over a second"


main(play)
