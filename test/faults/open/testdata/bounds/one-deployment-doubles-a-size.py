"""An ordinary install is refused for an hour after one deployment. Ten hosts with 200 groups each were replaced by ten others 40 minutes ago,
and just stopped, with no staleness markers. 2,000 groups fit. In the control the old ones sent markers. It takes under a minute."""
from lab import *

EXPR = "sum by (task) (rate(requests_total[1m]))"


def test():
    with Cluster() as c:
        c.one_of_each(engine=["--disk=1GiB"])

        def send(fleet, times, end=[]):
            points = floats([(t, t % 86400) for t in times] + end)
            send_all(c.agent, (labels({"__name__": "requests_total", "host": f"{fleet}{i % 10}", "task": f"{fleet}-{i}"}) + points for i in range(2000)))
        now = int(time.time())
        send("blue", range(now - 4200, now - 2400, 15), [(now - 2400, STALE)] * CONTROL)
        send("green", range(now - 2400, now, 15))
        c.every(15, lambda: send("green", [time.time()]))
        time.sleep(5)
        done = c.run("plan", "install", c.plan(EXPR))
        say(done.stdout)
        if done.returncode != 0:
            return True, "the install was refused"
        c.wait()
        said = served_after(c, EXPR, 30)
        say(c.run("status").stdout)
        return said, f"the install was admitted, and then: {said}"


main(test)
