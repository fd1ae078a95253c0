"""A fleet in two regions whose every write also goes to a real Prometheus, and a judge that holds each answer against it.

A point is compared unless a write that it reads is in doubt: sent, and not acknowledged before the answer's as_of.
"""
from harness import *
import collections, itertools, math

REGIONS, STEP = ("eu", "us"), 15
BOUNDS = ("0.1", "0.5", "1.0", "+Inf")


def value(host, metric, t):
    """Counters rise unevenly, and start again every few hours."""
    if metric == "g":
        return round(50 + 30 * math.sin(t / 211 + host) + 15 * math.sin(t / 37 + 3 * host), 3) + host / 1024
    age = (t + 977 * host) % (20000 + 501 * host)
    return float(int((age + 40 * math.sin(age / 50)) * (1 + host % 5) * metric))


def scrape(host, times):
    own = {"host": f"h{host}", "region": REGIONS[host % 2], "service": f"s{host % 5}"}
    shapes = [("g", {}, "g"), ("requests_total", {"code": "200"}, 9), ("requests_total", {"code": "500"}, 0.5)]
    shapes += [("latency_bucket", {"le": le}, share) for le, share in zip(BOUNDS, (3, 7, 9, 10))]
    series = [({"__name__": name, **own, **more}, [(t, value(host, kind, t)) for t in times]) for name, more, kind in shapes]
    pods = itertools.groupby(times, lambda t: int(t + 97 * host) // 3000)
    series += [({"__name__": "pod_memory", **own, "pod": f"p{host}-{pod}"}, [(t, value(host + 7, "g", t)) for t in life]) for pod, life in pods]
    return series + [({"__name__": "up", **own}, [(t, 1) for t in times]), ({"__name__": "sizes", **own}, [(t, histogram(host, t)) for t in times])]


def histogram(host, t):
    """Returns the encoded fields of a native histogram with three buckets."""
    counts = [int(value(host, share, t)) for share in (1, 3, 2)]
    steps = b"".join(number(step << 1 ^ step >> 63) for step in (b - a for a, b in zip([0] + counts, counts)))
    span = b"\x08" + number(2 * (host % 3)) + b"\x10\x03"
    return b"\x08" + number(sum(counts)) + b"\x19" + struct.pack("<d", 2.5 * sum(counts)) + b"\x30\x00" + part(11, span) + part(12, steps)


class Relay:
    """Passes connections on to HOST:PORT. Its mode may be "up", "reset" or "stall"."""

    def __init__(self, target):
        self.target, self.mode = (target.split(":")[0], int(target.split(":")[1])), "up"
        self.listener = socket.create_server((address(), 9000), backlog=512)
        self.address = "%s:%d" % self.listener.getsockname()
        background(self.serve)

    def serve(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                background(self.carry, source, sink)

    def carry(self, source, sink):
        try:
            while data := source.recv(1 << 18):
                while self.mode == "stall":
                    time.sleep(0.1)
                if self.mode == "reset":
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        source.close()


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


class Write:
    def __init__(self, first, last):
        self.first, self.last, self.acknowledged = first, last, math.inf


class Fleet:
    """Host n is in region n % 2, and writes to agent n % agents."""

    def __init__(self, folder, on_bucket, hosts=48, agents=6, aggregators=4, engines=2, engine_flags=(), agent_flags=()):
        self.folder, self.hosts, self.host = folder, hosts, address()
        self.writes, self.counts, self.findings, self.phase = [], collections.Counter(), collections.Counter(), "rest"
        self.record = open(f"{folder}/answers.jsonl", "w")
        self.sending, self.last_write = {r: True for r in REGIONS}, {}
        with open(f"{folder}/prometheus.yml", "w") as file:
            file.write("storage: {tsdb: {out_of_order_time_window: 60h}}\n")
        self.oracle = f"http://{self.host}:9999"
        Process(f"{folder}/prometheus.out", f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/prometheus", "--web.enable-remote-write-receiver",
                f"--web.listen-address={self.host}:9999", program=os.environ["PROMETHEUS"])
        self.store, store_flags = f"{folder}/raw0/store", []
        if on_bucket:
            url = minio(folder)
            self.relay = Relay(f"{url.host}:9000")
            self.store, store_flags = url("store"), ["--bucket", url("store", self.relay.address), "--logs=4"]
        raw = ["--raw-url", ",".join(f"http://{self.host}:{8500 + i}" for i in range(1 + on_bucket))]
        control = raw + ["--controllers", f"http://{self.host}:8800"]
        node = lambda role, i, port, *flags: Node(folder, role, f"{role}{i}", f"{self.host}:{port + i}", *flags)
        self.raws = [node("raw", i, 8500, *store_flags, "--max-memory=1GiB") for i in range(1 + on_bucket)]
        self.controller = node("controller", 0, 8800, *raw)
        self.aggregators = [node("aggregator", i, 8600, *control, "--disk=2GiB", "--region", REGIONS[i % 2]) for i in range(aggregators)]
        self.engines = [node("engine", i, 9090, *control, "--disk=16GiB", "--memory=2GiB", *engine_flags) for i in range(engines)]
        self.agents = [node("agent", i, 9201, *raw, "--region", REGIONS[i % 2], *agent_flags) for i in range(agents)]
        self.url = self.engines[0].url
        for each in self.raws + [self.controller] + self.aggregators + self.engines + self.agents:
            each.ready()
        until("Prometheus", lambda: http(self.oracle + "/-/ready")[0] == 200)

    def send(self, agent, series, url=None):
        times = [t for _, points in series for t, _ in points]
        sent = Write(min(times), max(times))
        self.writes.append(sent)
        write(self.oracle + "/api/v1/write", series)
        write(url or self.agents[agent].write, series, 3600)
        sent.acknowledged = time.time()

    def live(self, history, coarse=60):
        """Loads some seconds of history, of which all but the last half hour is coarse, and then sends every 15 s."""
        now = int(time.time()) // STEP * STEP
        write(self.oracle + "/api/v1/write", [({"__name__": "begun"}, [(now, 1)])])
        recent = now - min(history, 1800)
        for host in range(self.hosts):
            self.send(host % len(self.agents), scrape(host, [t + host % STEP for t in [*range(now - history, recent, coarse), *range(recent, now - STEP, STEP)]]))
        for host in range(self.hosts):
            background(self.sender, host, now - STEP + host % STEP)

    def sender(self, host, due):
        while True:
            time.sleep(max(0.2, due - time.time()))
            if self.sending[REGIONS[host % 2]] and (times := range(due, int(time.time()) + 1, STEP)):
                self.send(host % len(self.agents), scrape(host, times))
                due, self.last_write[REGIONS[host % 2]] = times[-1] + STEP, time.time()

    def begin(self, phase):
        say(phase)
        self.phase = phase

    def flag(self, what, *details):
        self.findings[self.phase, what] += 1
        if self.findings[self.phase, what] <= 3:
            say("FOUND in", self.phase, ":", what, *[str(d)[:600] for d in details])

    def check(self, engine, expr, reach, **form):
        """Asks, judges and returns the answer. The query reads up to reach seconds back."""
        asked, phase = time.time(), self.phase
        a = ask(engine.url, expr, **form)
        a.asked, a.took = asked, time.time() - asked
        seen = dict(phase=phase, engine=engine.name, asked=round(asked, 2), took=round(a.took, 2), expr=expr, form=form, code=a.code, terrace=a.terrace,
                    warnings=a.warnings, error=a.json.get("error"))
        print(json.dumps(seen), file=self.record, flush=True)
        kind = "drawn" if form.get("draw") == "true" and "max_lag" not in form else "strict"
        self.counts[phase, f"{kind} {a.terrace.get('source') or a.code}"] += 1
        flag = lambda what, *details: self.flag(what, *details, seen)
        if a.took > 26 and "timeout" not in form:
            flag("no reply within 25 s")
        if a.ok:
            self.judge_form(a, form, kind, flag)
            self.judge_points(a, expr, reach, form, flag)
        elif a.code not in (0, 503):
            flag("a failure that is no refusal")
        return a

    def judge_form(self, a, form, kind, flag):
        says = lambda words: any(words in w for w in a.warnings)
        wanted = min(a.asked, form.get("end", form.get("time", a.asked)))
        is_old = a.asked - a.terrace["as_of"] > 61 or wanted - a.terrace["evaluated_at"] > 61 + form.get("step", 0)
        is_wide = a.terrace["error"]["relative"] > 0.01 + 1e-9
        for holds, words in (is_old, "out of date"), (is_wide, "less precise"), (a.terrace.get("left_out"), "leaves out"):
            self.counts[self.phase, words] += says(words)
            if holds and kind == "strict":
                flag(f"a strict request got an answer that {words}")
            elif holds and not says(words) and not (words == "out of date" and says("unmended")):
                flag(f"no warning says: {words}")
        if a.terrace.get("left_out") and not a.result:
            flag("leaving out made it empty")
        if a.terrace["as_of"] > a.asked + a.took + 1:
            flag("as_of is in the future")
        if "time" in form and not form["time"] - (30 if form["time"] < a.terrace["as_of"] - 60 else math.inf) <= a.terrace["evaluated_at"] <= form["time"] + 0.001:
            flag("evaluated at the wrong pane")

    def judge_points(self, a, expr, reach, form, flag):
        at, left_out = a.terrace["evaluated_at"], a.terrace.get("left_out") or []
        if "start" in form:
            if at < form["start"]:
                return
            truth = ask(self.oracle, expr, start=form["start"], end=at, step=form["step"])
            points = lambda answer: {(json.dumps(s["metric"], sort_keys=True), t): float(v) for s in answer.result for t, v in s["values"]}
        else:
            truth = ask(self.oracle, expr, time=at)
            points = lambda answer: {(json.dumps(s["metric"], sort_keys=True), at): float(s["value"][1]) for s in answer.result}
        if not truth.ok:
            return flag("Prometheus failed", truth)
        doubts = [w for w in self.writes[:] if w.acknowledged > a.terrace["as_of"]]
        got, want, bound, wrong = points(a), points(truth), a.terrace["error"], []
        in_doubt = {t: any(w.first <= t and t - reach <= w.last for w in doubts) for t in {t for _, t in got.keys() | want.keys()}}
        for key in got.keys() | want.keys():
            if any(first <= key[1] <= last for first, last in left_out):
                if key in got:
                    wrong.append((key, got[key], "left out"))
            elif in_doubt[key[1]]:
                self.counts[self.phase, "points in doubt"] += 1
            else:
                self.counts[self.phase, "points"] += 1
                g, w = got.get(key), want.get(key)
                if g is None or w is None or not (g == w or g != g and w != w or abs(g - w) <= (bound["relative"] + 1e-9) * abs(w) + bound["absolute"] + 1e-9):
                    wrong.append((key, g, w))
        if wrong:
            flag("WRONG POINTS", len(wrong), "of", len(want), sorted(wrong, key=lambda w: w[0][1])[:2], "to", max(w[0][1] for w in wrong))

    def report(self):
        for phase in dict.fromkeys(phase for phase, _ in list(self.counts)):
            say(phase, {what: n for (p, what), n in sorted(self.counts.items()) if p == phase and n})
        return bool(self.findings), "no finding", dict(self.findings) or "none"
