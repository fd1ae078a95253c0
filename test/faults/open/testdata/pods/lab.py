"""Shared by the scripts beside it: nodes as separate processes, Remote Write, queries, and a watch on each node's memory.
The binary comes from TERRACE. Data goes under DATA, or else the temporary folder. KEEP=1 leaves it there."""
import http.client, json, os, random, re, shutil, signal, struct, subprocess, sys, tempfile, threading, time, traceback, urllib.parse

MIB = 1 << 20
CONTROL = "control" in sys.argv[1:]
CORES = sorted(os.sched_getaffinity(0))
BEGAN = time.time()


def say(*words):
    print(f"{time.time() - BEGAN:5.0f}s", *words, flush=True)


def varint(n):
    out = bytearray()
    while n >= 128:
        out.append(n & 127 | 128)
        n >>= 7
    out.append(n)
    return bytes(out)


def field(number, body):
    return varint(number << 3 | 2) + varint(len(body)) + body


def labels(pairs):
    return b"".join(field(1, field(1, k.encode()) + field(2, str(v).encode())) for k, v in sorted(pairs.items()))


def floats(points):
    """points are (seconds, value)."""
    return b"".join(field(2, b"\x09" + struct.pack("<d", v) + b"\x10" + varint(int(t * 1000))) for t, v in points)


def request(series):
    """series are encoded labels and samples. The result is one Snappy literal."""
    message = b"".join(field(1, s) for s in series)
    return varint(len(message)) + b"\xfc" + struct.pack("<I", len(message) - 1) + message


def call(url, body=None, headers={}, timeout=150):
    """Returns the status and the body. A broken connection or a timeout is status 0."""
    u = urllib.parse.urlsplit(url)
    conn = http.client.HTTPConnection(u.netloc, timeout=timeout)
    try:
        conn.request("GET" if body is None else "POST", u.path + ("?" + u.query if u.query else ""), body, headers)
        reply = conn.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e).encode()
    finally:
        conn.close()


def form(url, timeout=150, headers={}, **values):
    return call(url, urllib.parse.urlencode(values, doseq=True).encode(), {"Content-Type": "application/x-www-form-urlencoded", **headers}, timeout)


def until(holds, seconds, what):
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            raise RuntimeError(f"{seconds} s passed before {what}")
        time.sleep(1)


def background(f, *args):
    t = threading.Thread(target=f, args=args, daemon=True)
    t.start()
    return t


def together(n, f):
    results = [None] * n
    for t in [background(lambda i=i: results.__setitem__(i, f(i))) for i in range(n)]:
        t.join()
    return results


class Node:
    def __init__(self, cluster, role, name, url, command, cores, env):
        self.cluster, self.role, self.name, self.url, self.command, self.cores, self.env = cluster, role, name, url, command, cores, env
        self.peak, self.killed = 0, False
        self.start()

    def start(self):
        os.sched_setaffinity(0, self.cores or CORES)  # of this thread, which the child inherits
        self.process = subprocess.Popen(self.command, env={**os.environ, **self.env}, stdout=open(f"{self.cluster.folder}/{self.name}.log", "a"), stderr=subprocess.STDOUT)
        os.sched_setaffinity(0, self.cluster.cores or CORES)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def alive(self):
        return self.process.poll() is None

    def log(self):
        return open(f"{self.cluster.folder}/{self.name}.log", errors="replace").read()

    def anonymous(self):
        """RssAnon, in MiB."""
        try:
            return int(re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{self.process.pid}/status").read())[1]) >> 10
        except (OSError, TypeError):
            return 0

    def cpu(self):
        return sum(int(x) for x in open(f"/proc/{self.process.pid}/stat").read().rsplit(")", 1)[1].split()[11:13]) / 100

    def metric(self, name, text=None):
        """The sum of the lines that start with name."""
        text = text or call(self.url + "/metrics", timeout=10)[1].decode()
        found = re.findall(rf"(?m)^{re.escape(name)}(?:{{.*}})? (\S+)$", text)
        return sum(map(float, found)) if found else float("nan")

    def ceiling(self):
        return int(self.metric("terrace_memory_ceiling_bytes")) // MIB

    def ready(self, patience=90):
        deadline = time.time() + patience
        while call(self.url + "/-/ready", timeout=5)[0] != 200:
            if not self.alive() or time.time() > deadline:
                raise RuntimeError(f"{self.name} did not start: {self.log()[-800:]}")
            time.sleep(0.1)
        return self

    def send(self, body, timeout=90):
        status, text = call(self.url + "/api/v1/write", body, {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}, timeout)
        return status, text.decode(errors="replace").strip()

    def write(self, body, patience=60):
        """Retries a 503, as a sender does, and returns the last answer."""
        deadline = time.time() + patience
        while (answer := self.send(body))[0] in (0, 503) and time.time() < deadline:
            time.sleep(0.5)
        return answer

    def store(self, body):
        if (answer := self.write(body))[0] != 204:
            raise RuntimeError(f"a write got {answer}")

    def ask(self, expr, **values):
        status, text = form(f"{self.url}/api/v1/{'query_range' if 'start' in values else 'query'}", query=expr, **values)
        try:
            return status, json.loads(text)
        except ValueError:
            return status, {"error": text.decode(errors="replace")[:300]}


class Cluster:
    """Nodes on one random loopback address. A process that takes more than `most` MiB is killed, to spare the machine."""

    def __init__(self, most=6144, cores=None):
        self.binary, self.folder, self.most, self.cores = os.environ["TERRACE"], tempfile.mkdtemp(prefix="terrace-", dir=os.environ.get("DATA")), most, cores
        self.host, self.port = f"127.13.{random.randrange(256)}.{random.randrange(1, 255)}", 20000
        self.nodes, self.done = [], False
        background(self.watch)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.done = True
        for n in self.nodes:
            n.process.kill()
        for n in self.nodes:
            n.process.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def address(self):
        self.port += 1
        return f"{self.host}:{self.port}"

    def of(self, role):
        return [n for n in self.nodes if n.role == role]

    def add(self, role, *flags, cores=None, env={}, address=None):
        name, address = f"{role}-{len(self.of(role))}", address or self.address()
        command = [self.binary, role, "--id", name, "--data", f"{self.folder}/{name}", "--listen", address, *flags]
        if role != "raw":
            command += ["--raw-url", ",".join(n.url for n in self.of("raw"))]
        if role in ("aggregator", "engine"):
            command += ["--controllers", ",".join(n.url for n in self.of("controller"))]
        self.nodes.append(Node(self, role, name, "http://" + address, command, cores or self.cores, env))
        return self.nodes[-1]

    def one_of_each(self, raw=(), controller=(), agent=(), aggregator=(), engine=()):
        self.raw = self.add("raw", "--new-store", *(raw or ["--max-memory=4GiB"])).ready()
        self.controller, self.agent = self.add("controller", *controller), self.add("agent", *agent)
        self.aggregator, self.engine = self.add("aggregator", *aggregator), self.add("engine", *engine)
        for n in self.nodes:
            n.ready()
        return self

    def tool(self, *command):
        """Starts another program, which ends with the cluster."""
        self.nodes.append(Node(self, "tool", f"tool-{len(self.of('tool'))}", "", [str(word) for word in command], self.cores, {}))
        return self.nodes[-1]

    def watch(self):
        while not self.done:
            for n in list(self.nodes):
                if n.alive():
                    used = n.anonymous()
                    n.peak = max(n.peak, used)
                    if used > self.most:
                        n.killed = True
                        n.process.kill()
            time.sleep(0.02 if len(self.nodes) < 20 else 0.5)

    def file(self, name, content):
        with open(f"{self.folder}/{name}", "w") as f:
            f.write(content if isinstance(content, str) else json.dumps(content))
        return f.name

    def plan(self, *queries, name="queries.json"):
        return self.file(name, {"queries": [{"name": f"q{i}", **(q if isinstance(q, dict) else {"expr": q})} for i, q in enumerate(queries)]})

    def run(self, *args):
        return subprocess.run([self.binary, *args, "--url", self.of("engine")[0].url], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=700)

    def install(self, *args):
        for _ in range(15):
            if (done := self.run("plan", "install", *args)).returncode == 0:
                return done.stdout
            time.sleep(1)
        raise RuntimeError("the install failed: " + done.stdout[-1500:])

    def wait(self, timeout="3m"):
        if (done := self.run("wait", "--timeout", timeout)).returncode != 0:
            raise RuntimeError("terrace wait failed: " + done.stdout[-800:])

    def every(self, seconds, f):
        """Calls f in the background, until the cluster ends."""
        def loop():
            while not self.done:
                began = time.time()
                f()
                time.sleep(max(0, began + seconds - time.time()))
        background(loop)


def main(test):
    """test returns whether the bug showed, and a line with what was expected and what came."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, line = test()
    except Exception:
        traceback.print_exc()
        print("the scene could not be set", flush=True)
        os._exit(2)
    print(line, flush=True)
    os._exit(1 if shown else 0)


def histograms(points):
    """points are (seconds, schema, first bucket, counts of the buckets)."""
    def zigzag(n):
        return varint(n << 1 ^ n >> 63)

    def one(t, schema, first, counts):
        deltas = b"".join(zigzag(c - before) for c, before in zip(counts, [0, *counts]))
        return field(4, b"\x08" + varint(sum(counts)) + b"\x19" + struct.pack("<d", sum(counts)) + b"\x20" + zigzag(schema) + b"\x30\x00"
                     + field(11, b"\x08" + zigzag(first) + b"\x10" + varint(len(counts))) + field(12, deltas) + b"\x78" + varint(int(t * 1000)))
    return b"".join(one(*p) for p in points)


STALE = struct.unpack("<d", struct.pack("<Q", 0x7FF0000000000002))[0]


def send_all(agent, series, most=8 * MIB):
    """Stores encoded series, in requests of a bounded size."""
    batch, size = [], 0
    for s in series:
        batch.append(s)
        size += len(s)
        if size > most:
            agent.store(request(batch))
            batch, size = [], 0
    if batch:
        agent.store(request(batch))


def points_of(reply):
    """Returns an answer's values, by labels and time."""
    data = reply["data"]
    if data["resultType"] == "scalar":
        return {("", 0): float(data["result"][1])}
    out = {}
    for s in data["result"]:
        name = json.dumps(s["metric"], sort_keys=True)
        for t, v in s.get("values", []):
            out[name, t] = float(v)
        for t, h in s.get("histograms", []):
            out[name + " count", t], out[name + " sum", t] = float(h["count"]), float(h["sum"])
        if "value" in s:
            out[name, 0] = float(s["value"][1])
        if "histogram" in s:
            out[name + " count", 0] = float(s["histogram"][1]["count"])
    return out


def differences(reply, exact):
    """Lists the points of an answer that are absent, too many or outside its stated bound."""
    got, want, bound = points_of(reply), points_of(exact), reply["terrace"].get("error", {})
    out = [(key, got.get(key), want.get(key)) for key in got.keys() ^ want.keys()]
    for key in got.keys() & want.keys():
        a, b = got[key], want[key]
        if not (a == b or a != a and b != b or abs(a - b) <= (bound.get("relative", 0) + 1e-8) * abs(b) + bound.get("absolute", 0) + 1e-9):
            out.append((key, a, b))
    return sorted(out, key=lambda d: d[0])


def served_after(c, expr, seconds):
    """Waits for a query to leave the plan. Returns what status says of it then, or None if it stays."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        if said := re.search(r"(?m)^.*(fits nowhere|install_rejected|was rejected).*$", c.run("status").stdout):
            return said[0].strip()[:400]
        time.sleep(2)
    return None


def scraper(pods, metrics, name=lambda i: f"pod-{i}"):
    """Returns a function that yields the requests of one scrape of some pods. Each pod has one series of each metric."""
    size = len(floats([(time.time(), 1)]))
    heads = [[b"\x0a" + varint(len(head) + size) + head for m in range(metrics) for head in [labels({"__name__": f"m{m}", "instance": name(i)})]] for i in pods]
    per = max(1, 20000 // metrics)
    groups = [[h for pod in heads[at:at + per] for h in pod] + [b""] for at in range(0, len(heads), per)]

    def scrape(t, value=1):
        for group in groups:
            message = floats([(t, value)]).join(group)
            yield varint(len(message)) + b"\xfc" + struct.pack("<I", len(message) - 1) + message
    return scrape


def ended_pods(c, pods, metrics, hours, markers, pause=0):
    """Stores pods that ran for a minute each, evenly over some hours that ended an hour ago."""
    now, heads = time.time(), [labels({"__name__": f"m{m}", "instance": "pod-######"}) for m in range(metrics)]
    for at in range(0, pods, 50):
        t = now - 3700 - hours * 3600 * (1 - at / pods)
        pod = b"".join(field(1, head + floats([(t, 1), (t + 60, STALE if markers else 1)])) for head in heads)
        message = b"".join(pod.replace(b"######", b"%06d" % i) for i in range(at, at + 50))
        c.agent.store(varint(len(message)) + b"\xfc" + struct.pack("<I", len(message) - 1) + message)
        time.sleep(pause)


def stays_stale(c, expr, seconds):
    """Returns the last refusal, unless summaries give an answer that is newer than the call within so many seconds."""
    began = time.time()
    while True:
        status, reply = c.engine.ask(expr, source="summary")
        if status == 200 and min(reply["terrace"]["as_of"], reply["terrace"]["evaluated_at"]) > began:
            return None
        if time.time() > began + seconds:
            return f"{status} {reply.get('error', reply.get('terrace'))}"
        time.sleep(3)
