"""Showed 30.19 (P11, W11, W12): an aggregator that served a shard of many ended pods could never take it up again after a restart.
An aggregator with a ceiling of 192 MiB is sent 20,000 pods of 400 metrics over 46 hours, which all ended with staleness markers. That is 72% of the stated 160,000 a day
for 2,112 MiB. It serves them, and is restarted, and a second one is added. The control's pods have 40 metrics. It takes five minutes and 3.5 GiB."""
from lab import *

PODS, METRICS, EXPR = 20000, 40 if CONTROL else 400, "count(m0)"


def test():
    with Cluster() as c:
        c.one_of_each(raw=["--max-memory=4GiB"], aggregator=["--memory=128MiB"])
        live = scraper(range(20), METRICS, lambda i: f"live-{i}")
        c.every(15, lambda: [c.agent.write(body) for body in live(time.time())])
        time.sleep(2)
        c.install(c.plan({"expr": EXPR, "history": "20m"}))
        c.wait()
        ended_pods(c, PODS, METRICS, hours=46, markers=True, pause=0.15)
        if refusal := stays_stale(c, EXPR, 90):
            raise RuntimeError("summaries were stale before the restart: " + refusal)
        say("the aggregator serves all pods, and took", c.aggregator.peak, "MiB of", c.aggregator.ceiling())
        c.aggregator.stop(signal.SIGTERM)
        c.aggregator.start()
        c.add("aggregator", "--memory=128MiB").ready()
        refusal = stays_stale(c, EXPR, 180)
        return bool(refusal), f"expected fresh summaries within 180 s of the restart, and got: {refusal or 'those'}"


main(test)
