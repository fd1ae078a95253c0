#!/usr/bin/env python3
"""An export has a backlog of five hours, and a real Prometheus that takes nothing out of order refuses every sample for a while.

usage: [seconds=N | requests=N] [mood=all|flaky|series|kill] [fed]. With `fed`, others have written to the receiver, so only the last hour can arrive.
Every sample that the receiver could take must be in its own database in the end. The control has no refusals.
"""
from harness import *

OPTIONS = dict(word.split("=") for word in sys.argv[1:] if "=" in word)


def scene(folder):
    c, host, mood, dice = Cluster(folder), address(), OPTIONS.get("mood", "all"), random.Random(1)
    with open(f"{folder}/prometheus.yml", "w") as file:
        file.write("{}")
    receiver = f"http://{host}:9090"
    Process(f"{folder}/prometheus.out", f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/prometheus", "--web.enable-remote-write-receiver",
            f"--web.listen-address={host}:9090", program=os.environ["PROMETHEUS"])
    until("Prometheus", lambda: http(receiver + "/-/ready")[0] == 200)
    seen = dict(requests=0, since=None)

    class Gate(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_empty = len(body) < 8
            if not is_empty:
                seen.update(requests=seen["requests"] + 1, since=seen["since"] or time.time())
            is_ill = not CONTROL and not is_empty and (seen["requests"] <= int(OPTIONS["requests"]) if "requests" in OPTIONS else time.time() - seen["since"] < int(OPTIONS.get("seconds", 40)))
            code, text = (400, b"no") if is_ill and (mood != "flaky" or dice.random() < 0.6) else http(receiver + "/api/v1/write", body, dict(self.headers))
            self.send_response(code or 502)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            self.wfile.write(text)

        def log_message(self, *_):
            pass
    gate = ThreadingHTTPServer((host, 9000), Gate)
    gate.socket.listen(256)
    threading.Thread(target=gate.serve_forever, daemon=True).start()
    export = Process(f"{folder}/export.out", "export", "--url", c.raw.url, "--to", f"http://{host}:9000/api/v1/write", "--cursors", f"{folder}/cursors")
    until("the export's cursor", lambda: os.path.isdir(f"{folder}/cursors") and os.listdir(f"{folder}/cursors"))
    time.sleep(2)
    export.stop()
    now, sent = int(time.time()), set()
    for t in range(now - 5 * HOUR, now, 60):
        names = [(f"h{i % 10}", str(i)) for i in range(100)] + [("brief", str(t // 1200))]
        write(c.agents[0].write, [({"__name__": "m", "host": h, "k": k}, [(t, t % 1000)]) for h, k in names])
        sent.update((h, k, t) for h, k in names)
    if "fed" in sys.argv:
        write(receiver + "/api/v1/write", [({"__name__": "other"}, [(now, 1)])])
        sent = {s for s in sent if s[2] >= now - HOUR}
    export.start()
    for _ in range(4 * (mood == "kill")):
        time.sleep(2 + 15 * dice.random())
        export.kill(), export.start()
    missing = lambda: sent - {(s["metric"]["host"], s["metric"]["k"], t) for s in answered(receiver, "m[6h]").result for t, v in s["values"] if float(v) == t % 1000}
    until(None, lambda: not missing(), int(OPTIONS.get("seconds", 40)) + int(OPTIONS.get("patience", 240)), 3)
    lost = missing()
    say(export.output()[-1500:])
    say("others' series:", [s["metric"] for s in answered(receiver, 'last_over_time({__name__=~".+",__name__!="m"}[1d])').result])
    return lost, f"{len(sent)} samples", f"{len(lost)} missing after {seen['requests']} requests, the first {[(h, k, t - now) for h, k, t in sorted(lost, key=lambda s: s[2])[:3]]}"


play(scene)
