#!/usr/bin/env python3
"""Two real Prometheus servers write to an agent that is cut off from the controller, and then from everything. Another takes over, and both
send it their backlogs. No target may have both backlogs stored, the first agent's batch in doubt may leave no part of
a scrape, and no state may count twice.

Takes 5 minutes. Needs TERRACE and PROMETHEUS, and no root."""
import math, time, collections, select
from common import *

I = 5
BOUNDS = ["0.005", "0.025", "0.1", "0.5", "2.5", "10", "+Inf"]; ROUTES = 20
P99 = "histogram_quantile(0.99, sum by (instance, le) (rate(request_seconds_bucket[1m])))"
RATIO = "sum by (instance) (rate(errors_total[1m])) / sum by (instance) (rate(request_seconds_count[1m]))"
COUNT, JOIN = "count by (instance) (app_state)", "sum by (state) (load * on (instance) group_left (state) app_state)"


class Proxy:
    """Forwards to a URL, and drops all traffic while it is cut."""
    def __init__(s, to):
        s.to, s.cut, s.conns = to, False, []
        s.l = socket.socket(); s.l.bind((ADDRESS, 0)); s.l.listen(128); s.url = "http://%s:%d" % s.l.getsockname()
        threading.Thread(target=s.run, daemon=True).start()
    def run(s):
        while True: threading.Thread(target=s.pipe, args=(s.l.accept()[0],), daemon=True).start()
    def pipe(s, a):
        to = s.to; u = urllib.parse.urlparse(to)
        with contextlib.suppress(OSError), a, socket.create_connection((u.hostname, u.port)) as b:
            while s.to == to:
                for x in select.select([a, b], [], [], 0.3)[0]:
                    d = x.recv(65536)
                    if not d: return
                    if s.cut: to_drop.add(a)
                    if a not in to_drop: (b if x is a else a).sendall(d)
                if a in to_drop and not s.cut: return


to_drop = set()


def check(rig):
    rig.cluster(P99, RATIO, COUNT, JOIN); t0 = time.time()
    def page(path):
        t = time.time() - t0; n = 10 * int(10 * t + 50 * (1 + math.sin(t / 7)))
        out = ["load 1", 'app_state{state="%s"} 1' % ("draining" if t % 23 < 3 else "running")]
        for r in range(ROUTES):
            out += [f'request_seconds_bucket{{route="{r}",le="{le}"}} {n}' for le in BOUNDS] + [f'request_seconds_count{{route="{r}"}} {n}', f'errors_total{{route="{r}"}} {n // 10}']
        return "\n".join(out) + "\n"
    targets = [rig.exporter(page) for _ in range(6)]
    words = [w for arg in open(f"/proc/{rig.pids('agent')[0]}/cmdline").read().split("\0") for w in arg.split("=", 1)]
    flag = lambda f, d=None: words[words.index(f) + 1] if f in words else d
    ctl, raw = Proxy(flag("--controllers").split(",")[0]), Proxy(flag("--raw-url", rig.raw))
    listen = f"{ADDRESS}:{free_port()}"
    rig.start("x", os.environ["TERRACE"], "agent", "--id", "x", "--data", rig.folder + "/x", "--listen", listen, "--controllers", ctl.url, "--raw-url", raw.url)
    until("x", lambda: call(f"http://{listen}/-/healthy")[0] == 200)
    front = {r: Proxy("http://" + listen) for r in "ab"}; servers = {}
    for r in "ab":
        cfg = {"global": {"scrape_interval": f"{I}s", "external_labels": {"cluster": "eu", "__replica__": r}},
               "scrape_configs": [{"job_name": "app", "static_configs": [{"targets": targets}]}]}
        url = front[r].url + "/api/v1/write"
        servers[r] = rig.prometheus(r, dict(cfg, remote_write=[{"url": url, "queue_config": {"min_shards": 4, "max_samples_per_send": 100}}]))
        time.sleep(2)
    note = lambda w: print("%4.0f %s" % (time.time() - t0, w), flush=True)
    def pause(r, d): note("pause " + r); servers[r].send_signal(signal.SIGSTOP); time.sleep(d); servers[r].send_signal(signal.SIGCONT)
    time.sleep(45); start = int(time.time()) // 15 * 15 + 30
    note("cut x from the controller"); ctl.cut = True; time.sleep(2); pause("a", 35); time.sleep(10)
    note("cut x from all"); raw.cut = True; time.sleep(5)
    for f in front.values(): f.to = rig.agents[0].split("/api")[0]
    cut = time.time()
    until("takeover", lambda: result(rig.raw, f"min(timestamp(load)) > {cut + 100}"), 200); note("taken over"); time.sleep(10)
    note("heal"); ctl.cut = raw.cut = False; time.sleep(15)
    end = int(time.time()) - 5; time.sleep(20); rig.settle()
    scrapes = collections.defaultdict(collections.Counter)
    for s in result(rig.raw, '{__name__=~"request_seconds.*|errors_total"}[%ds]' % (end - start + 60), time=end):
        for t, _ in points(s): scrapes[s["metric"]["instance"]][t] += 1
    torn = [(round(t - t0), n) for c in scrapes.values() for t, n in c.items() if n != ROUTES * 9]
    near = [sorted(round(b - t0) for a, b in zip(sorted(c), sorted(c)[1:]) if b - a < I * .9) for c in scrapes.values()]
    print("scrapes", [len(c) for c in scrapes.values()], "of", (end - start + 60) // I, "torn", len(torn), sorted(torn)[:30], "\nnear", near)
    bad = len(torn) + sum(map(len, near))
    for name, q, ok in (("p99", P99, lambda v: v <= .005), ("ratio", RATIO, lambda v: abs(v - .1) < 1e-3), ("count", COUNT, lambda v: v == 1)):
        for step in (1, 15):
            a = ask(rig.engine, q, start=start, end=end, step=step); vs = [p for s in a["data"]["result"] for p in points(s)]
            wrong = [(round(t - t0), round(v, 3)) for t, v in vs if not ok(v)]; bad += len(wrong)
            print(name, step, a["terrace"]["source"], len(wrong), "wrong of", len(vs), sorted(wrong)[:12])
    print("join", ask(rig.engine, JOIN, start=start, end=end, step=1).get("error", "ok")[:60])
    return bad > 0, f"expected whole scrapes of one server at a time, and right answers; {bad} scrapes or points differ"


main(check)
