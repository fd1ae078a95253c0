"""A cluster of nodes that are started by hand, each at a loopback address of its own. A name's first letter gives the role."""
from operating import *
from operating import _running

ROLE = dict(s="raw", c="controller", g="aggregator", e="engine", w="agent")
PORT = dict(s=8500, c=8800, g=8600, e=9090, w=9201)


class Process:
    def __init__(self, data, args, **env):
        self.log = data + ".out"
        os.makedirs(data, exist_ok=True)
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(args, stdout=log, stderr=log, cwd=data, env=dict(os.environ, GOMAXPROCS="2", **env))
        _running.append(self)

    def stop(self):
        self.process.terminate()
        self.process.wait()


class Cluster:
    def __init__(self, folder, names, program=None, cortex=False):
        self.folder, self.cortex, self.processes, self.flags, net = folder, cortex, {}, {}, loopback_net()
        self.addresses = {name: f"{net}.{i}" for i, name in enumerate(names.split(), 2)}
        self.programs = dict.fromkeys(self.addresses, program or binary())

    def url(self, name):
        return f"http://{self.addresses[name]}:{PORT[name[0]]}"

    def write(self, agent, labels, points):
        write(self.url(agent) + "/api/v1/write", [(labels, points)])

    def start(self, *names):
        for name in names:
            data, address, store = f"{self.folder}/{name}", self.addresses[name], self.url("s")
            if name == "s" and self.cortex:
                args = [binary(), "cortex", os.environ["CORTEX"], f"-config.file={os.environ['TERRACE_SRC']}/deploy/cortex/cortex.yaml", "-config.expand-env",
                        "-distributor.replication-factor=1", "-store-gateway.sharding-ring.replication-factor=1"]
                self.processes[name] = Process(data, args, NAME="only", DATA=data, ADDRESS=address, PEERS=f"{address}:7946", HTTP_PORT="8500", GRPC_PORT="9095", GOSSIP_PORT="7946")
                continue
            args = [self.programs[name], ROLE[name[0]], "--id", name, "--data", data, "--listen", f"{address}:{PORT[name[0]]}", *self.flags.get(name, [])]
            if name != "s":
                args += ["--raw-url", store + "/prometheus", "--raw-write-url", store + "/api/v1/push"] if self.cortex else ["--raw-url", store]
                args += ["--cluster", f"c=http://{address}:8820"] if name == "c" else ["--controllers", self.url("c")]
            self.processes[name] = Process(data, args)

    def stop(self, *names):
        for name in names:
            self.processes[name].stop()

    def said(self, name, words):
        """The last line of a node's log that has some words."""
        with open(self.processes[name].log) as log:
            return ([line.strip()[:600] for line in log if words in line] or [""])[-1]

    def is_ready(self, name):
        return http(self.url(name) + ("/ready" if self.cortex and name == "s" else "/-/ready"), timeout=5)[0] == 200

    def ready(self, *names):
        for name in names:
            until(f"{name} to be ready", lambda: self.is_ready(name), 90)

    def up(self, *names):
        self.start(*names)
        self.ready(*names)

    def restart(self, name, program=None):
        self.stop(name)
        self.programs[name] = program or binary()
        self.up(name)

    def settled(self, query, hold):
        """The store's answer, some seconds after reads have resumed."""
        def answer():
            return until("reads to resume", lambda: (a := ask(self.url("e"), query, source="store")).ok and a, 200, 1)

        answer()
        time.sleep(hold)
        return answer()
