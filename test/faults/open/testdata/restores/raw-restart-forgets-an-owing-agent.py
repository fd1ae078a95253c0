#!/usr/bin/env python3
"""A raw node's restart forgets an agent that has said that it owes samples. About 3 minutes.

agent1 joins after the backup. After the restore it reports its debt, and clear-gap names it. It is killed
while its first resend is on a slow link. The raw node restarts. Two minutes later the gap is mended, and clear-gap ends the warning with no --give-up.
The control does not restart the raw node. With `late`, the gap is mended once before agent1 calls (6 minutes).
With `silent`, agent1 is down throughout and nothing restarts. With `known`, the backup knows agent1.
"""
from harness import *


def link(target, slow):
    """A TCP relay to a target. While slow is set, a connection stalls at a large request."""
    server = socket.create_server((address(), 9000))

    def pump(a, b, upward):
        try:
            while data := a.recv(65536):
                if upward and slow.is_set() and len(data) > 12000:
                    time.sleep(30)
                    break
                b.sendall(data)
        except OSError:
            pass
        for s in a, b:
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def serve():
        while True:
            a = server.accept()[0]
            try:
                b = socket.create_connection(target)
            except OSError:
                a.close()
                continue
            for args in (a, b, True), (b, a, False):
                threading.Thread(target=pump, args=args, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return "http://%s:%d" % server.getsockname()


def scene(folder):
    c, now = Cluster(folder, agents=2), int(time.time())
    late, slow = c.agents[1], threading.Event()
    series = lambda host, a, b: [({"__name__": "m", "host": host, "i": str(i)}, [(t, random.random()) for t, _ in steady(1, a, b)]) for i in range(100)]
    write(c.agents[0].write, series("h0", now - 1800, now))
    if "known" in sys.argv:
        write(late.write, series("h1", now - 3000, now - 1801))
    must("backup", c.store, f"{folder}/backup")
    for host in range(1, 4):
        write(late.write, series(f"h{host}", now - 1800, now))
    expr = "sum(count_over_time(m[2h]))"
    whole = answered(c.url, expr).value
    listing = lambda: command("store", "clear-gap", "--url", c.raw.url, "--all", "--dry-run")[1].split("A source may")[0]
    late.kill()
    c.raw.stop()
    must("restore", "--replace", f"{folder}/backup", c.store)
    c.raw.args += ["--advertise", link((c.host, 8500), slow)]
    late.args[late.args.index("--raw-url") + 1] = c.raw.args[-1]
    c.raw.start().ready()
    if "late" in sys.argv:
        time.sleep(135)
        say("mended once:", ask(c.url, expr), listing())
    if "silent" not in sys.argv:
        slow.set()
        late.start()
        until("agent1's debt", lambda: "agent1" in listing(), 70)
        time.sleep(8)
        late.kill()
        say("owing:", ask(c.url, expr), listing())
        if "agent1" not in listing():
            raise Harness("agent1 has resent")
        if not CONTROL:
            c.raw.kill() if "kill" in sys.argv else c.raw.stop()
            c.raw.start().ready()
    time.sleep(5)
    say("then:", listing())
    until(None, lambda: ask(c.url, expr).ok, 135, 1)
    say("undrawn:", ask(c.url, expr), listing())
    try:
        code, output = command("store", "clear-gap", "--url", c.raw.url, "--all", timeout=15)
    except subprocess.TimeoutExpired:
        code, output = None, "still waiting"
    say(output[-300:])
    time.sleep(6)
    answer = ask(c.url, expr)
    return answer.ok and answer.value != whole, f"{whole:g}, or a refusal", f"{answer}, and clear-gap's exit {code}"


play(scene)
