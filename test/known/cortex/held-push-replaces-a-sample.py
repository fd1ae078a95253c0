#!/usr/bin/env python3
"""A proxy before Cortex holds an agent's push, and that agent dies. A second agent acknowledges other values, and then the push lands.

Takes about 90 seconds. With `control` the proxy drops that push.
"""
import http.server, os, signal, threading
from rings import CONTROL, api, fetch, main, now_ms, push, say

SERIES = 50


def play(scene):
    ring, armed, held = scene.ring(), threading.Event(), []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            request = ring.bases[0] + self.path, self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers)
            if armed.is_set() and b"rival" in request[1]:
                armed.clear()
                held.append(request)
                os.kill(victim, signal.SIGSTOP)
                return
            status, body = fetch(*request)
            self.send_response(status or 502)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    ring.write_url = f"http://127.0.0.1:{proxy.server_port}/api/v1/push"
    cluster = scene.terrace(ring, agents=2)
    victim, at = cluster.pids("agent")[0], now_ms()

    def scrape(t, value):
        return [({"__name__": "rival", "host": "web", "n": str(n)}, [(t, value)]) for n in range(SERIES)]

    for agent in 0, 1:
        cluster.write(scrape(at - 5000 + agent, 0), agent)
    armed.set()
    try:
        say("the first write got", push(cluster.agents[0], scrape(at, 1), timeout=3)[0])
        cluster.write(scrape(at, 2), 1)
        cluster.write(scrape(at + 1000, 0), 1)
        if not CONTROL:
            say("the held push got", fetch(*held[0])[0])
        shown = {api(base + "/prometheus", "query", query="sum(rival)", time=at / 1000)["data"]["result"][0]["value"][1] for base in ring.bases}
    finally:
        os.kill(victim, signal.SIGCONT)
    return shown != {str(2 * SERIES)}, f"expected the acknowledged sum {2 * SERIES}; got {sorted(shown)}"


main(play)
