#!/usr/bin/env python3
"""Two real Prometheus servers write to a cluster on a folder, one on MinIO and, with RELEASE5, one of 0.4.1. They go through reloads,
a late queue, another across a kill of the raw nodes, a kill, a stalled store and a rolling restart. It takes 28 minutes.

The oracle is each server's own database. The promises of docs/concepts/ha-pairs.md are checked on the samples that a read shows.
"""
from harness import *
import collections

TARGETS, INTERVAL = 30, 10
PLANNED = ["sum(rate(requests_total[1m]))", "sum(rate(errors_total[1m]))", "count(state)", "sum(increase(job:requests[5m]))",
           "sum by (le) (rate(lat_bucket[1m]))"]
SLOW = "errors_total|state|lat_count"  # These have a queue of their own, which can be held.


class Exporter(BaseHTTPRequestHandler):
    def do_GET(self):
        now = time.time() % 1e6 + 7 * int(self.path[1:])
        n = 10 * int(now * 10)
        lines = [f"requests_total {n}", f"errors_total {n // 10}", 'state{v="%d"} 1' % (now // 70), "relabelled 1", f"lat_count {n}", f"falling {-n}"]
        body = "\n".join(lines + [f'lat_bucket{{le="{le}"}} {n}' for le in ("0.1", "1.0", "+Inf")] + [""]).encode()
        self.send_response(200)
        self.send_header("Content-Type", "text/plain; version=0.0.4")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def scene(folder):
    queries = query_file(f"{folder}/queries.json", *PLANNED, history="2h")
    shape = ("--agents=2", "--aggregators=1", "--engines=1", "--queries", queries)
    clusters = {"folder": up(f"{folder}/folder", *shape), "bucket": up(f"{folder}/bucket", *shape, "--bucket", minio(folder)("pairs"), "--raw-nodes=2", "--logs=4")}
    if os.environ.get("RELEASE5"):
        clusters["0.4.1"] = up(f"{folder}/old", *shape, program=os.environ["RELEASE5"])
    host = address()
    exporter = ThreadingHTTPServer((host, 8000), Exporter)
    exporter.socket.listen(128)
    threading.Thread(target=exporter.serve_forever, daemon=True).start()
    flowing = {r: threading.Event() for r in "ab"}
    writes = {r: [] for r in "ab"}
    for i, r in enumerate("ab"):
        flowing[r].set()
        for c in clusters.values():
            held = proxy(urllib.parse.urlsplit(c.agents[i]).netloc, lambda _, r=r: flowing[r].wait())
            for url, action in (c.agents[i], "drop"), (f"http://{held}/api/v1/write", "keep"):
                writes[r].append({"url": url, "queue_config": {"min_shards": 3}, "write_relabel_configs": [{"source_labels": ["__name__"], "regex": SLOW, "action": action}]})
    with open(f"{folder}/rules.yml", "w") as file:
        json.dump({"groups": [{"name": "g", "interval": "10s", "rules": [{"record": "instance:requests", "expr": "sum by (job, instance) (requests_total)"},
                                                                         {"record": "job:requests", "expr": "sum by (job) (requests_total)"}]}]}, file)

    def configure(r, relabel):
        with open(f"{folder}/{r}.yml", "w") as file:
            json.dump({"global": {"external_labels": {"cluster": "eu", "__replica__": r}}, "rule_files": [f"{folder}/rules.yml"], "remote_write": writes[r], "scrape_configs": [{
                "job_name": "app", "scrape_interval": f"{INTERVAL}s",
                "metric_relabel_configs": [{"source_labels": ["__name__"], "regex": "relabelled", "target_label": "new", "replacement": "1"}] * relabel,
                "static_configs": [{"targets": [f"{host}:8000"], "labels": {"__metrics_path__": f"/{k}", "instance": f"t{k}"}} for k in range(TARGETS)]}]}, file)

    servers, urls = {}, {}
    for i, r in enumerate("ab"):
        configure(r, 0)
        urls[r] = f"http://{host}:{9090 + i}"
        servers[r] = Process(f"{folder}/{r}.out", f"--config.file={folder}/{r}.yml", f"--storage.tsdb.path={folder}/prometheus-{r}",
                             f"--web.listen-address={host}:{9090 + i}", program=os.environ["PROMETHEUS"])

    def reload(r):
        configure(r, 1)
        servers[r].signal(signal.SIGHUP)

    def signal_stores(which):
        for c in clusters.values():
            for p in c.endpoints()["processes"]:
                if p["role"] == "raw":
                    os.kill(p["pid"], which)

    began, phases, live, across = time.time(), [], [], collections.defaultdict(collections.Counter)

    def at(seconds, name=None):
        time.sleep(max(0, began + seconds - time.time()))
        if name:
            say(name)
            phases.append((time.time(), name))

    def look(first, last):
        for name, c in clusters.items():
            across[name].update(shapes(read(c.url, began + first, began + last), phases))

    def watch():
        while True:
            for name, c in clusters.items():
                a = ask(c.url, PLANNED[0], draw="true")
                live.append((name, time.time(), a))
            time.sleep(3)

    at(90, "rest")
    threading.Thread(target=watch, daemon=True).start()
    at(120, "reloads"), reload("b"), at(150), reload("a")
    at(400, "late queue"), flowing["a"].clear(), at(500), look(400, 460), flowing["a"].set()  # By now "a" leads every target.
    at(620, "late queue, raw nodes killed"), flowing["a"].clear(), at(660), signal_stores(signal.SIGKILL), at(800), look(620, 760), flowing["a"].set()
    at(1000, "kill"), servers["a"].kill(), at(1060), servers["a"].start()
    at(1120, "stalled store"), signal_stores(signal.SIGSTOP), at(1240), signal_stores(signal.SIGCONT)
    at(1320, "rolling restart"), servers["b"].stop(), at(1350), servers["b"].start(), at(1375), servers["a"].stop(), at(1405), servers["a"].start()
    at(1620)
    first, last = int(began) + 90, int(began) + 1560
    own = {r: read(urls[r], first, last) for r in "ab"}
    sent = {(key, t, v) for r in "ab" for key, points in own[r].items() for t, v in points}
    phase = lambda t: ([name for since, name in phases if since - INTERVAL <= t] or ["rest"])[-1]
    wrong = {}
    for name, c in clusters.items():
        shown = read(c.url, first, last)
        found = shapes(shown, phases)
        found.update({(flaw + ", read while it was late", p): n for (flaw, p), n in across[name].items()})
        found.update(("unsent", phase(t)) for key, points in shown.items() for t, v in points if (key, t, v) not in sent)
        for r in "ab":
            stored = {(key, t, v) for key, points in read(c.url, first, last, f',__replica__="{r}"').items() for t, v in points}
            say(name, r, "only the server has:", dict(collections.Counter(phase(t) for key, points in own[r].items() for t, v in points if (key, t, v) not in stored)))
        for flaw, expr in [("false reset", "count(resets(requests_total[1m]) > 0 or resets(errors_total[1m]) > 0 or resets(instance:requests[1m]) > 0 or resets(job:requests[1m]) > 0)"),
                           ("label twice", "count(count by (instance) (state) > 1 or count by (instance) (relabelled) > 1)"),
                           ("label absent", f"{2 * TARGETS} - count(count by (instance) (state)) - count(count by (instance) (relabelled)) > 0"),
                           ("rate a quarter off", f"{TARGETS} - (count(abs(rate(requests_total[1m]) - 100) < 25) or vector(0)) > 0")]:
            for s in answered(c.url, expr, start=first, end=last, step=1, source="store").result:
                for t, v in s["values"]:
                    found[flaw, phase(t)] += int(float(v))
        compared = 0
        for expr in PLANNED:
            both = [{(str(s["metric"]), t): float(v) for s in answered(c.url, expr, start=first // 15 * 15 + 15, end=last, step=15, source=source).result for t, v in s["values"]}
                    for source in ("summary", "store")]
            compared += len(both[1])
            found.update(("summary differs from the store", phase(k[1])) for k in both[0].keys() | both[1].keys()
                         if k not in both[0] or k not in both[1] or abs(both[0][k] - both[1][k]) > 1e-9 * abs(both[1][k]))
        mine = [(t, a) for n, t, a in live if n == name]
        say(name, sum(map(len, shown.values())), "samples;", compared, "points of summaries;", len(mine), "live answers, refused:",
            dict(collections.Counter(phase(t) for t, a in mine if not a.ok)), "a quarter off with no warning:",
            [(phase(t), round(t - began), a.value, a.terrace.get("sources_behind")) for t, a in mine if a.ok and not a.warnings and abs((a.value or 0) / TARGETS - 100) > 25],
            "warnings:", {re.sub(r"\d+", "N", w)[:90] for _, a in mine for w in a.warnings})
        for (flaw, p), n in sorted(found.items()):
            say(f"  {name}: {flaw}, in {p}: {n}")
        wrong[name] = sum(found.values())
    return wrong["folder"] + wrong["bucket"] > 0, "no flaw", wrong


def read(url, first, last, more=""):
    """Returns each series' samples, without the labels that only remote storage has."""
    result = answered(url, f'{{job="app"{more}}}[{int(last - first)}s]', time=int(last), source="store").result
    return {tuple(sorted((k, v) for k, v in s["metric"].items() if k not in ("cluster", "__replica__"))): s["values"] for s in result}


def shapes(shown, phases):
    """Counts the scrapes that are not whole, that show twice, or that follow a gap of two intervals."""
    phase = lambda t: ([name for since, name in phases if since - INTERVAL <= t] or ["rest"])[-1]
    rounds, found = collections.defaultdict(lambda: collections.defaultdict(set)), collections.Counter()
    for key, points in shown.items():
        labels = dict(key)
        if ":" not in labels["__name__"]:
            for t, _ in points:
                rounds[labels["instance"]][t].add((labels["__name__"], labels.get("le")))
    for own in rounds.values():
        whole, times = set().union(*own.values()), sorted(own)
        found.update(("part of a scrape", phase(t)) for t in times if own[t] != whole)
        found.update(("scrape twice" if u - t < INTERVAL / 2 else "gap", phase(u)) for t, u in zip(times, times[1:]) if not INTERVAL / 2 <= u - t < 2 * INTERVAL)
    return found


play(scene)
