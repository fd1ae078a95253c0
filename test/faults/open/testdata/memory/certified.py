"""A cluster with certificates whose nodes are started by hand."""
from harness import *

class Certified:
    def __init__(self, folder, agents=3, flags={}):
        self.folder, self.host, self.flags = folder, address(), flags
        h = self.host
        must("certs", "--dir", folder + "/certs", *[f"{r}:{r}0" for r in ("raw", "controller", "aggregator", "engine")], *[f"agent:agent{i}" for i in range(agents)])
        self.rawpeer, self.admin = f"https://{h}:18500", ["--certs", folder + "/certs/admin"]
        raw = ["--raw-url", self.rawpeer]
        control = raw + ["--controllers", f"https://{h}:18800"]
        self.raw = self.node("raw", 0, 8500, "--aggregators==1")
        self.controller = self.node("controller", 0, 8800, *raw)
        self.aggregator = self.node("aggregator", 0, 8600, *control, "--disk=1GiB")
        self.engine = self.node("engine", 0, 9090, *control, "--disk=4GiB")
        self.agents = [self.node("agent", i, 9201, *raw) for i in range(agents)]
        self.url = self.engine.url
        for n in [self.raw, self.controller, self.aggregator, self.engine] + self.agents:
            n.ready()

    def node(self, role, i, port, *flags):
        peer = f"{self.host}:{port + i + 10000}"
        return Node(self.folder, role, f"{role}{i}", f"{self.host}:{port + i}", "--certs", f"{self.folder}/certs/{role}{i}", "--peer-listen", peer, "--advertise", "https://" + peer,
                    *flags, *self.flags.get(role, ["--max-memory=2GiB"] if role == "raw" else []))

    def install(self, *exprs, **keys):
        return must("plan", "install", "--url", self.url, *self.admin, query_file(self.folder + "/q.yaml", *exprs, **keys))

    def wait(self, timeout="60s"):
        began = time.time()
        code, text = command("wait", "--url", self.url, "--timeout", timeout)
        return code, round(time.time() - began), text[-400:]
