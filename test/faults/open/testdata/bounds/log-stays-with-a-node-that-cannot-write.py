"""S2, W5: two of three raw nodes can read the bucket but not write to it, and the third is sound. The logs of the two must move to it in 10 to 20 s.
Some never do, since their agent asks only the other broken node, which keeps naming the old owner. In the control the two cannot read either.
With `tiers` a controller, an aggregator and an engine run too. It takes two minutes. Needs TERRACE and MINIO."""
from harness import *


def scene(folder):
    bucket, cut, host = Minio(folder), set(), address()

    def gate(i):
        def before(request):
            if i in cut and (CONTROL or request.command != "GET"):
                raise OSError("cut")
        return before
    raws = [Node(folder, "raw", f"raw{i}", f"{host}:{8500 + i}", "--bucket", bucket.url(proxy(bucket.endpoint, gate(i))), "--logs=16", "--max-memory=1GiB") for i in range(3)]
    urls = ",".join(r.ready().url for r in raws)
    agents = [Node(folder, "agent", f"agent{i}", f"{host}:{9200 + i}", "--raw-url", urls) for i in range(12)]
    if "tiers" in sys.argv[1:]:
        controller = Node(folder, "controller", "c", f"{host}:9400", "--raw-url", urls)
        for i, role in enumerate(["aggregator", "engine"]):
            engine = Node(folder, role, role, f"{host}:{9401 + i}", "--raw-url", urls, "--controllers", controller.url)
    acked = [0 * bool(a.ready()) for a in agents]

    def send(i):
        while True:
            if push(agents[i].write, [({"__name__": "up", "host": f"web{i}"}, [(time.time(), 1)])])[0] == 204:
                acked[i] = time.time()
            time.sleep(1)
    for i in range(len(agents)):
        threading.Thread(target=send, args=(i,), daemon=True).start()
    until("writes", lambda: all(acked))
    if "tiers" in sys.argv[1:]:
        install(engine.ready().url, folder, "sum(up)")
    time.sleep(25)
    cut.update([0, 1])
    time.sleep(75)
    stuck = [f"web{i}" for i, at in enumerate(acked) if at < time.time() - 60]
    say(command("store", "status", "--url", raws[2].url)[1], raws[0].output()[-900:])
    cut.clear()
    return stuck, "every host writes again within 20 s", f"no write for over 60 s from {stuck}"


play(scene)
