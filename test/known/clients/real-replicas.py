#!/usr/bin/env python3
"""Real Prometheus servers scrape the same targets, whose histograms come and go, and write to one agent. The store is judged by whole
histograms, a quantile, a ratio and a join. The argument is one of:

    many          40 targets in one group, and no fault
    three         three replicas, and no fault
    rules         rules make a histogram, at the same times on both servers, and one request of each server hangs
    rules-apart   the same, at different times
    blind         each server in turn loses its targets, which share a group
    restart       each server pauses in turn, and the agent is killed meanwhile

Each takes about 3 minutes. Needs TERRACE and PROMETHEUS."""
import collections, math, random, select
from common import *

STORY, I, ROUTES = sys.argv[1], 5, 8
BOUNDS = ["0.005", "0.025", "0.1", "0.5", "2.5", "10", "+Inf"]
P99 = "histogram_quantile(0.99, sum by (instance, le) (rate(request_seconds_bucket[1m])))"
RATIO = 'sum by (instance) (rate(errors_total[1m])) / sum by (instance) (rate(request_seconds_count{route="0"}[1m]))'
COUNT, JOIN = "count by (instance) (app_state)", "sum by (state) (load * on (instance) group_left (state) app_state)"
RULE = "route_le:request_seconds:sum"


class Front:
    """Forwards connections. Once `hang` is set, the next request goes nowhere and gets no answer."""

    def __init__(self, url):
        self.to, self.hang, self.listener = urllib.parse.urlparse(url), False, socket.create_server((ADDRESS, 0))
        self.url = "http://%s:%d/api/v1/write" % self.listener.getsockname()
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        while True:
            threading.Thread(target=self.pipe, args=(self.listener.accept()[0],), daemon=True).start()

    def pipe(self, sender):
        hung = False
        with contextlib.suppress(OSError), sender, socket.create_connection((self.to.hostname, self.to.port)) as agent:
            while True:
                for side in select.select([sender, agent], [], [])[0]:
                    if not (data := side.recv(65536)):
                        return
                    if self.hang and data.startswith(b"POST"):
                        self.hang, hung = False, True
                    if not hung:
                        (agent if side is sender else sender).sendall(data)


def check(rig):
    rig.cluster(P99, RATIO, COUNT, JOIN)
    began, blind, names = time.time(), set(), "abc" if STORY == "three" else "ab"

    def exporter(k):
        def page(path):
            if path[1:] in blind:
                return None
            t = time.time() - began
            n = 10 * int(10 * t + 50 * (1 + math.sin(t / 7)))
            lines = ["load 1", f"errors_total {n // 10}", 'app_state{state="%s"} 1' % ("draining" if (t + k) % 23 < 3 else "running")]
            for r in range(ROUTES):
                if r < ROUTES // 2 or STORY.startswith("rules") or (t + 7 * k) % (31 + 5 * r) > 12:
                    lines += [f'request_seconds_bucket{{route="{r}",le="{le}"}} {n}' for le in BOUNDS] + [f'request_seconds_count{{route="{r}"}} {n}']
            return "\n".join(lines) + "\n"
        return rig.exporter(page)

    targets, fronts, servers = [exporter(k) for k in range(40 if STORY == "many" else 6)], {}, {}
    for name in names:
        fronts[name] = Front(rig.agents[0])
        rules = {"groups": [{"name": "sums", "rules": [{"record": RULE, "expr": "sum by (route, le) (request_seconds_bucket)"}]}]}
        servers[name] = rig.prometheus(name, {
            "global": {"scrape_interval": f"{I}s", "evaluation_interval": f"{I}s", "external_labels": {"cluster": "eu", "__replica__": name}},
            "rule_files": [rig.file("rules" + name * (STORY == "rules-apart") + ".json", rules)] if STORY.startswith("rules") else [],
            "scrape_configs": [{"job_name": "app", "metrics_path": "/" + name, "static_configs": [{"targets": targets, "labels": {"host": "all"}}]}],
            "remote_write": [{"url": fronts[name].url, "queue_config": {"min_shards": 4, "max_samples_per_send": 100}}]})
    time.sleep(35)
    start, dark = int(time.time()) // 15 * 15 + 15, []
    for name in "ab":
        if STORY.startswith("rules"):
            fronts[name].hang = True
        elif STORY == "blind":
            blind.add(name)
            dark.append((int(time.time()) + 20, int(time.time()) + 40))
        elif STORY == "restart":
            servers[name].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(12, 22))
            print("the agent is killed at", round(time.time() - began))
            os.kill(rig.pids("agent")[0], signal.SIGKILL)
            servers[name].send_signal(signal.SIGCONT)
        time.sleep(40)
        blind.clear()
        time.sleep(15)
    end = int(time.time())
    time.sleep(25)
    rig.settle()

    wrong, parts = {}, collections.defaultdict(list)
    for s in result(rig.raw, '{__name__=~"request_seconds_bucket|%s"}[%ds]' % (RULE, end - start), time=end):
        for t, v in points(s):
            parts[s["metric"].get("instance"), s["metric"]["route"], round(t - began, 3)].append(v)
    wrong["histograms in part"] = [k for k, vs in parts.items() if len(vs) != len(BOUNDS)]
    wrong["histograms of two servers"] = [k for k, vs in parts.items() if len(set(vs)) > 1]
    counts = collections.Counter(k[0] for k in parts if k[1] == "0")
    wrong["targets stored twice"] = [(k, sorted(t for i, r, t in parts if (i, r) == (k, "0"))) for k, n in counts.items() if n > (end - start) // I + (1 if STORY in ("many", "three") else 6)]
    for name, query, ok in (("p99", P99, lambda v: v <= .005), ("ratio", RATIO, lambda v: abs(v - .1) < 1e-3), ("states", COUNT, lambda v: v == 1)):
        found = [p for step in (1, 15) for s in result(rig.engine, query, start=start, end=end, step=step) for p in points(s)]
        if not found:
            raise Broken(f"{name} has no points")
        wrong[name] = [(round(t - began), round(v, 3)) for t, v in found if not ok(v)]
    wrong["join"] = [e[:60] for e in [ask(rig.engine, JOIN, start=start, end=end, step=1).get("error")] if e]
    wrong["up is 0"] = [round(t - began) for a, b in dark for s in result(rig.engine, "up", start=a, end=b, step=1) for t, v in points(s) if v == 0]
    for kind, cases in wrong.items():
        if cases:
            print(kind, len(cases), cases[:8])
    return any(wrong.values()), f"{STORY}: {len(parts)} histograms, and {sum(map(len, wrong.values()))} wrong"


main(check)
