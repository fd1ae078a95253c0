"""Shows 30.25: with one aggregator cut off from the others, a rollout of 5 s takes over a minute. The engine reaches all. It needs root, and takes 2 minutes."""
from lab import *
import links
if not os.environ.get("OWNNET"):
    os.execvpe("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv], dict(os.environ, OWNNET="1"))
N = int(os.environ.get("GROUPS_", 10))
Q = ["histogram_quantile(0.9, sum by (i) (rate(h[5m])))", "histogram_quantile(0.5, sum by (host) (rate(h[10m])))"]
def test():
  with Cluster(most=1500) as c:
    c.add("raw", "--new-store", "--max-memory=768MiB").ready(); c.add("controller"); aggs = []
    for i in range(4):
        at = c.address(); aggs.append(c.add("aggregator", f"--region=r{i%2}", "--memory=256MiB", "--advertise=" + links.before(c, f"aggregator-{i}", at), address=at))
    agents = [c.add("agent", f"--region=r{i%2}") for i in range(6)]; e = c.add("engine", "--disk=64GiB")
    for n in c.nodes: n.ready()
    time.sleep(3)
    t0 = int(time.time()) // 60 * 60
    L = lambda h, i, **m: labels({"__name__": "h", "host": f"h{h}", "i": i, **m})
    H = lambda ts, k=1: histograms([(t, 2, 0, [int(t - t0 + 99000) * (b + 1) ** k // 60 for b in range(12)]) for t in ts])
    day = H(range(t0 - 25 * 3600 + 7, t0, 60))
    together(6, lambda a: send_all(agents[a], [L(a, i) + day for i in range(N)], 2 * MIB))
    c.every(15, lambda: [agents[h].write(request([L(h, i) + H([int(time.time())]) for i in range(N)])) for h in range(6)])
    links.cuts.update((a.name, b.name) for a in aggs for b in aggs if a is not b and not CONTROL and aggs[1] in (a, b))
    time.sleep(5); began = time.time(); c.install(c.plan(*Q))
    done = c.run("wait", "--timeout", "240s"); took = time.time() - began
    return took > 45, f"{sys.argv[1:]}: {took:.0f} s; {done.stdout[-130:]}"
main(test)
