"""B5, P3: while the host of 20,000 groups sends 70 minutes late (34.2 by another trigger), a plan that cannot fit is admitted, with no note. It goes to raw once it runs.
Its agent also has one punctual host.
The control's host is punctual, and the same install is refused. It takes a minute and 1 GiB."""
from lab import *

EXPR = "sum by (id) (rate(requests_total[1m]))"


def test():
    with Cluster() as c:
        c.one_of_each(engine=["--disk=1GiB"])
        names = [labels({"__name__": "requests_total", "host": "gateway", "id": i}) for i in range(20000)]
        sent = [int(time.time()) - (600 if CONTROL else 4800)]

        def send(late=0):
            if times := range(sent[0] + 15, int(time.time()) - late, 15)[:60]:
                points = floats([(t, t % 86400) for t in times])
                send_all(c.agent, (name + points for name in names))
                sent[0] = times[-1]
        send(0 if CONTROL else 4200)
        c.every(5, lambda: c.agent.write(request([labels({"__name__": "up", "host": "other"}) + floats([(time.time(), 1)])])))
        time.sleep(2)
        if c.run("plan", "check", c.plan({"expr": EXPR, "groups": 20000})).returncode != 1:
            raise RuntimeError("the true size fits")
        time.sleep(3)  # That measurement is no longer reused.
        done = c.run("plan", "install", c.plan(EXPR))
        say(done.stdout)
        if done.returncode != 0:
            return False, "the install was refused"
        c.every(1, lambda: send())
        said = served_after(c, EXPR, 120)
        return said, f"the install was admitted, and once the host had caught up: {said}"


main(test)
