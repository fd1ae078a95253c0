#!/usr/bin/env python3
"""Two real Prometheus servers, with four queues each, scrape histograms in which every request takes under 5 ms. One request of the leader
hangs on the way (a balancer that lost its connection), and is sent again after remote_timeout. Nobody dies. The store then has, for some
scrapes in a row, a quarter of the buckets from one server and the rest from the other, so the p99 is wrong, for good.

Takes about 2 minutes. Needs TERRACE and PROMETHEUS, and no root. With `control`, no request hangs."""
import math, time
from common import *

BOUNDS = ["0.005", "0.025", "0.1", "0.5", "2.5", "10", "+Inf"]
P99 = "histogram_quantile(0.99, sum by (instance, path, le) (rate(request_seconds_bucket[1m])))"


def check(rig):
    rig.cluster(P99)
    began, hang = time.time(), threading.Semaphore(0)

    def page(_):
        x = time.time() - began
        return "".join(f'request_seconds_bucket{{path="/{p}",le="{le}"}} {int(100 * x + 500 * (1 + math.sin(x / 8)))}\n' for p in range(4) for le in BOUNDS)

    class Balancer(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if hang.acquire(blocking=False):
                return time.sleep(31)
            self.send_response(call(rig.agents[0], body, {k: v for k, v in self.headers.items() if k != "Host"})[0] or 503)
            self.end_headers()

        def log_message(self, *_):
            pass
    balancer = http.server.ThreadingHTTPServer((ADDRESS, 0), Balancer)
    threading.Thread(target=balancer.serve_forever, daemon=True).start()
    targets, servers = [rig.exporter(page) for _ in range(6)], []
    for replica, url in (("a", f"http://{ADDRESS}:{balancer.server_address[1]}/"), ("b", rig.agents[0])):
        servers.append(rig.prometheus(replica, {"global": {"scrape_interval": "5s", "external_labels": {"cluster": "eu", "__replica__": replica}},
                                                "scrape_configs": [{"job_name": "app", "static_configs": [{"targets": targets}]}],
                                                "remote_write": [{"url": url, "queue_config": {"min_shards": 4}, "metadata_config": {"send": False}}]}))
        time.sleep(15 if replica == "a" else 20)
    start = int(time.time()) // 15 * 15
    if not CONTROL:
        hang.release()
    time.sleep(65)
    rig.settle()
    wrong = {}
    for name, url in (("a", servers[0].url), ("terrace", rig.engine)):
        answer = ask(url, P99, start=start + 15, end=start + 60, step=15)
        values = [v for s in answer["data"]["result"] for _, v in points(s)]
        wrong[name] = sum(not v <= 0.005 for v in values)
        print(name, answer.get("terrace"), wrong[name], "of", len(values), "are above 0.005, up to", max(values))
    if wrong["a"]:
        raise Broken("a server is wrong by itself")
    return wrong["terrace"] > 0, f"expected a p99 under 0.005 at every point; {wrong['terrace']} are above"


main(check)
