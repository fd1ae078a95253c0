"""Wrong clocks for single processes (skew.c: needs gcc, x86-64 and ptrace), senders that queue, and a mock Alertmanager."""
from harness import *
import harness


def with_clocks(c):
    """Every node of c then starts with its attribute skew, in seconds, and set_clock steps it."""
    tool = c.folder + "/skew"
    subprocess.run(["gcc", "-o", tool, os.path.join(os.path.dirname(os.path.abspath(__file__)), "skew.c")], check=True)

    def start(n):
        with open(n.disk + ".log", "a") as log:
            n.process = subprocess.Popen([tool, "run", str(n.skew), TERRACE, n.role, "--id", n.id, "--data", n.data, "--listen", n.address, *n.flags], stdout=log, stderr=log)
        return n

    def set_clock(n, seconds):
        n.skew = seconds
        if n.process and n.process.poll() is None:
            subprocess.run([tool, "set", str(seconds), str(n.process.pid)], check=True)

    Node.skew, Node.start, Node.set_clock = 0, start, set_clock
    return tool


class Pager(http.server.ThreadingHTTPServer):
    """got has (when, name, firing) of each alert that was sent."""

    def __init__(self, c):
        address, self.got = c.address(), []
        self.url = "http://" + address

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(h):
                import datetime
                for a in json.loads(h.rfile.read(int(h.headers["Content-Length"]))) or []:
                    self.got.append((time.time(), a["labels"]["alertname"], datetime.datetime.fromisoformat(a["endsAt"]).timestamp() > time.time()))
                h.do_GET()

            def do_GET(h):
                h.send_response(200)
                h.end_headers()

            def log_message(*_):
                pass

        super().__init__((c.ip, int(address.split(":")[1])), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def sent(self, name, firing=True, since=0):
        return [t for t, n, f in self.got if (n, f) == (name, firing) and t >= since]


class Hosts:
    """Hosts that are scraped every 2 s, and whose sender queues what it cannot send. Each has up, a counter c that rises by 1 a second, and g = value."""

    def __init__(self, c, count=4):
        self.value, self.queue, self.stalled = 0, [], False
        c.every(2, lambda: self.queue.append((now(), self.value)))

        def send():
            some = self.queue[:]
            if some and not self.stalled and write(c.agents[0], [({"__name__": m, "host": "h%d" % h, "job": "j"}, [(t, {"up": 1, "c": t / 1000 - 1.7e9, "g": v}[m]) for t, v in some])
                                                                 for h in range(count) for m in ("up", "c", "g")])[0] == 204:
                del self.queue[:len(some)]
        c.every(0.3, send)


RULES = """groups:
- name: g
  interval: 5s
  rules:
  - {record: "all:c:rate", expr: "sum(rate(c[20s])) or vector(0)"}
  - {alert: NoTraffic, expr: "(sum(rate(c[20s])) or vector(0)) < 1"}
  - {alert: Busy, expr: "sum(rate(c[20s])) > 1"}
  - {alert: Hot, expr: "max(g) > 0"}
"""


def install_rules(c):
    until(lambda: terrace("plan", "install", "--url", c.engines[0].url, "--evaluate", c.file("rules.yaml", RULES))[0] == 0, 40, "the install")


def recorded(c, since):
    """The stored points of the recording rule from a time on, as (seconds after it, value)."""
    result = ask(c.raws[0], "all:c:rate[3h]", time=time.time() + 7200)[1]["data"]["result"]
    return [(round(t - since), round(float(v), 2)) for s in result for t, v in s["values"] if t >= since]
