"""Real Terrace nodes on one loopback address, for the scripts beside this file. The binary comes from $TERRACE. KEEP=1 keeps the logs."""
import http.client, http.server, json, os, random, shutil, signal, struct, subprocess, sys, tempfile, threading, time, traceback
import urllib.error, urllib.parse, urllib.request

os.environ.setdefault("TERRACE_NEW_STORE", "true")  # Earlier releases refuse the flag.

CONTROL = "control" in sys.argv[1:]
TERRACE = os.environ.get("TERRACE", "terrace")
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class NoScene(Exception):
    pass


def own_mounts():
    """Runs the script again in a mount namespace of its own."""
    if not os.environ.get("OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))


def fetch(url, data=None, headers={}, timeout=40):
    try:
        with opener.open(urllib.request.Request(url, data, headers), timeout=timeout) as r:
            return r.status, r.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, str(e)


def until(test, seconds, what=None):
    """Returns the first true result of test. With what, none in time means that the scene is not set."""
    end = time.time() + seconds
    while time.time() < end:
        result = test()
        if result:
            return result
        time.sleep(0.2)
    if what:
        raise NoScene("timed out waiting for " + what)


def now():
    return int(time.time() * 1000)


def varint(n):
    out = b""
    while n > 127:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def field(number, body):
    return bytes([number << 3 | 2]) + varint(len(body)) + body


def write(agent, series, timeout=40):
    """Sends [(labels, [(milliseconds, value)])] by Remote Write 1.0."""
    body = b"".join(field(1, b"".join(field(1, field(1, k.encode()) + field(2, v.encode())) for k, v in sorted(labels.items())) +
                          b"".join(field(2, b"\x09" + struct.pack("<d", v) + b"\x10" + varint(t)) for t, v in samples)) for labels, samples in series)
    literal = varint(len(body)) + b"\xfc" + struct.pack("<I", len(body) - 1) + body
    return fetch(agent.url + "/api/v1/write", literal, {"Content-Encoding": "snappy", "Content-Type": "application/x-protobuf"}, timeout)


def ask(node, query, wait=40, **parameters):
    """Returns the status and the decoded body."""
    path = "/api/v1/query_range" if "start" in parameters else "/api/v1/query"
    status, text = fetch(node.url + path, urllib.parse.urlencode(dict(parameters, query=query)).encode(), timeout=wait)
    return status, json.loads(text) if text.startswith("{") else {"error": text}


def terrace(*args, timeout=200):
    done = subprocess.run([TERRACE, *args], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
    return done.returncode, done.stdout


def must(*args):
    code, out = terrace(*args)
    if code:
        raise NoScene("terrace %s: %s" % (" ".join(args), out))
    return out


class Node:
    def __init__(self, cluster, role, number, flags):
        self.role, self.id, self.flags, self.process = role, "%s-%d" % (role, number), list(flags), None
        self.address = cluster.address()
        self.url, self.disk = "http://" + self.address, os.path.join(cluster.folder, self.id)
        self.data = os.path.join(self.disk, "data")
        os.makedirs(self.disk)
        cluster.nodes.append(self)

    def start(self):
        with open(self.disk + ".log", "a") as log:
            self.process = subprocess.Popen([TERRACE, self.role, "--id", self.id, "--data", self.data, "--listen", self.address, *self.flags], stdout=log, stderr=log)
        return self

    def ready(self, seconds=60):
        until(lambda: fetch(self.url + "/-/ready", timeout=2)[0] == 200, seconds, self.id)
        return self

    def send(self, number):
        self.process.send_signal(number)

    def stop(self, number=signal.SIGTERM):
        if self.process and self.process.poll() is None:
            self.send(number)
            self.process.wait(60)
        return self

    def kill(self):
        return self.stop(signal.SIGKILL)


class Cluster:
    def __init__(self):
        self.folder = tempfile.mkdtemp(prefix="record-")
        self.ip, self.port = os.environ.get("NET", "127.102") + ".%d.%d" % (random.randint(20, 250), random.randint(1, 250)), 21000
        self.nodes, self.others, self.mounts, self.over = [], [], [], threading.Event()

    def address(self):
        self.port += 1
        return "%s:%d" % (self.ip, self.port)

    def lay_out(self, raws=1, engines=1, agents=1, aggregators=1, controllers=1, **flags):
        """Makes the nodes, and starts none. Further flags are given by role."""
        tier = lambda role, count, *more: [Node(self, role, i, [*more, *flags.get(role, [])]) for i in range(count)]
        self.raws = tier("raw", raws)
        self.raw_url = ",".join(n.url for n in self.raws)
        self.controllers = tier("controller", controllers, "--raw-url=" + self.raw_url)
        upper = ["--raw-url=" + self.raw_url, "--controllers=" + ",".join(n.url for n in self.controllers)]
        self.aggregators, self.engines = tier("aggregator", aggregators, *upper), tier("engine", engines, *upper)
        self.agents = tier("agent", agents, "--raw-url=" + self.raw_url)
        return self

    def start(self):
        for n in self.nodes:
            n.start()
        for n in self.nodes:
            n.ready()
        return self

    def small_disk(self, node, mib):
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dm" % mib, "tmpfs", node.disk]).returncode:
            raise NoScene("cannot mount a tmpfs")
        self.mounts.append(node.disk)

    def minio(self):
        """Starts $MINIO, and returns its address."""
        address = self.address()
        os.makedirs(self.folder + "/minio/terrace")
        self.file("keys", "[default]\naws_access_key_id = tester\naws_secret_access_key = tester-secret\n")
        env = dict(os.environ, MINIO_ROOT_USER="tester", MINIO_ROOT_PASSWORD="tester-secret", MINIO_UPDATE="off", MINIO_CALLHOME_ENABLE="off", MINIO_BROWSER="off", HOME=self.folder)
        self.others.append(subprocess.Popen([os.environ["MINIO"], "server", "--quiet", "--address", address, self.folder + "/minio"], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        until(lambda: fetch("http://%s/minio/health/cluster" % address)[0] == 200, 60, "MinIO")
        return address

    def bucket(self, address):
        return "s3://terrace/store?endpoint=http://%s&credentials=%s/keys" % (address, self.folder)

    def file(self, name, text):
        with open(os.path.join(self.folder, name), "w") as f:
            f.write(text)
        return f.name

    def install(self, owner, *expressions, **keys):
        queries = [dict(keys, name="q%d" % i, expr=e) for i, e in enumerate(expressions)]
        return terrace("plan", "install", "--url", self.engines[0].url, "--owner", owner, self.file(owner + ".yaml", "queries: " + json.dumps(queries)))

    def wait(self):
        return must("wait", "--url", self.engines[0].url, "--timeout", "90s")

    def every(self, seconds, step):
        """Calls step until the script ends, and for 15 minutes at most."""
        def loop():
            end = time.time() + 900
            while time.time() < end and not self.over.wait(seconds):
                step()
        threading.Thread(target=loop, daemon=True).start()

    def close(self):
        self.over.set()
        for n in self.nodes:
            n.kill()
        for p in self.others:
            p.kill()
            p.wait()
        for m in self.mounts:
            subprocess.run(["umount", m])
        if os.environ.get("KEEP"):
            print("kept", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)


def run(scene):
    """scene returns whether the bug showed, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    c = Cluster()
    try:
        shown, saw = scene(c)
        code, saw = int(bool(shown)), ("BUG: " if shown else "OK: ") + saw
    except Exception as e:
        traceback.print_exc()
        code, saw = 2, "could not set the scene: %s" % e
    finally:
        c.close()
    print(saw)
    sys.exit(code)


class Proxy(http.server.ThreadingHTTPServer):
    """Passes requests on to an address. before(method, path) runs first. It may wait, or return a status and a body to answer with."""
    daemon_threads, request_queue_size = True, 256

    def __init__(self, cluster, target):
        self.address, self.target, self.before = cluster.address(), target, lambda method, path: None
        host, port = self.address.split(":")
        super().__init__((host, int(port)), Passer)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


class Passer(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        own = self.server.before(self.command, self.path)
        (status, reply), headers = own or (0, b""), []
        if not own:
            upstream = http.client.HTTPConnection(self.server.target, timeout=60)
            upstream.request(self.command, self.path, body or None, dict(self.headers))
            response = upstream.getresponse()
            status, reply, headers = response.status, response.read(), response.getheaders()
            upstream.close()
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(reply))
        self.end_headers()
        self.wfile.write(reply)

    do_PUT = do_POST = do_DELETE = do_GET

    def log_message(self, *_):
        pass


def owners(c):
    """The owner of each log of samples."""
    return [str(log["owner"]) for log in json.loads(must("store", "status", "--json", "--url", c.raw_url))["logs"] if log["log"] >= 0]


def senders(c, count, seconds=1):
    """Has some hosts write, and returns when each one's last acknowledged write began."""
    acknowledged = {"h%d" % i: 0 for i in range(count)}

    def send(host):
        began = time.time()
        if write(c.agents[0], [({"__name__": "m", "host": host}, [(now(), 1)])])[0] == 204:
            acknowledged[host] = began

    for host in acknowledged:
        c.every(seconds, lambda host=host: send(host))
    until(lambda: all(acknowledged.values()), 60, "the first writes")
    return acknowledged
