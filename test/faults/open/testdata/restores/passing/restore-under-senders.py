#!/usr/bin/env python3
"""Loses part of a store under ordered senders, and checks the record of all writes and answers. About 6 minutes.

usage: [folder|bucket] [restore|unreadable|snapshot] [returns|given-up] [outage] [crash] [wiped] [early] [control]
agent0 lives. agent1 is killed before the loss. agent2 is emptied 20 s before it. agent3 joins after the backup, and is killed too.
`outage` keeps the store down for 25 s, so that every sender has a backlog. `crash` kills a raw node and agent0 while the gap is open.
`wiped` empties agent1 before it returns: its samples are then gone, and answers must warn until the gap is cleared.
`early` kills all raw nodes 8 s after the loss. All runs kill them at the end, so that the last check reads what is stored.
The control loses nothing.
"""
import collections, harness
from harness import *
A = sys.argv[1:]
BUCKET, GIVEN = "bucket" in A, "given-up" in A
LOSS = next((a for a in A if a in ("unreadable", "snapshot")), "restore")


def scene(folder):
    url = minio(folder) if BUCKET else None
    server = harness._running[0] if BUCKET else None
    c = Cluster(folder, agents=3, raws=2 if BUCKET else 1, bucket=url and url("s"), raw_flags=["--logs=3"] if BUCKET else [])
    acked, codes, last, over, bad, notes, why = {}, collections.defaultdict(collections.Counter), {}, threading.Event(), [], [], {}
    route = {}

    def sender(host):
        t = int(time.time())
        while not over.is_set():
            ts = list(range(t, min(int(time.time()), t + 50) + 1))
            if not ts:
                time.sleep(.5)
                continue
            while not over.is_set():
                code, body = push(route[host].write, [({"__name__": "m", "host": host, "k": str(k)}, [(x, x % 1000) for x in ts]) for k in range(5)])
                codes[host][code] += 1
                if code not in (0, 503):
                    break
                why[host] = body[:400]
                time.sleep(1)
            if code == 204:
                acked.update({(host, x): time.time() for x in ts})
                last[host] = ts[-1]
            elif code not in (0, 503):
                bad.append(f"{host} got {code} {body[:200]}")
            t = ts[-1] + 1

    def begin(host, agent):
        route[host] = agent
        threading.Thread(target=sender, args=(host,), daemon=True).start()
    lag = lambda: {h: int(time.time() - last.get(h, 0)) if h in last else None for h in route}
    for host, i in dict(live0=0, live1=0, live2=0, dead=1, failover=1, emptied=2).items():
        begin(host, c.agents[i])
    EXPR = "sum by (host) (count_over_time(m[1m]))"
    install(c.url, folder, EXPR, history="1h")
    time.sleep(10)
    live = f"{folder}/minio" if BUCKET else c.store
    if LOSS == "snapshot":
        holder = server if BUCKET else c.raw
        holder.signal(signal.SIGSTOP)
        time.sleep(.3)
        subprocess.run(["cp", "-a", live, f"{folder}/snap"], check=True)
        holder.signal(signal.SIGCONT)
    else:
        must("backup", c.store, f"{folder}/backup")
    backed = int(time.time())
    c.agents.append(c.node("agent", 3, 9201, *c.raw_url).ready())
    begin("unknown", c.agents[3]), begin("newhost", c.agents[0])
    time.sleep(15)
    c.agents[2].kill(), shutil.rmtree(c.agents[2].data), c.agents[2].start()
    time.sleep(20)
    c.agents[1].kill(), c.agents[3].kill()
    route["failover"] = c.agents[0]
    time.sleep(3)
    if not CONTROL:
        if LOSS == "snapshot":
            holder.kill(), shutil.rmtree(live), os.rename(f"{folder}/snap", live), time.sleep(25 * ("outage" in A)), holder.start()
        elif BUCKET and LOSS == "restore":
            say(must("restore", "--replace", f"{folder}/backup", c.store))
        else:
            [r.stop() for r in c.raws]
            if LOSS == "unreadable":
                if BUCKET:
                    c.store = url("t")
                    for r in c.raws:
                        r.args[r.args.index("--bucket") + 1] = c.store
                else:
                    shutil.rmtree(c.store)
            say(must("restore", *(["--replace"] if LOSS == "restore" else []), f"{folder}/backup", c.store))
            time.sleep(25 * ("outage" in A))
            [r.start() for r in c.raws]
    lost = time.time()
    answers = collections.Counter()

    def reader():
        while not over.wait(1):
            for node, form in ((c.url, {}), (c.url, {"draw": "true"}), (c.raw.url, {})):
                t, asked = (backed + 30) // 15 * 15, time.time()
                a = ask(node, EXPR, time=t, **form)
                want = collections.Counter(h for (h, x), at in list(acked.items()) if t - 60 < x <= t and at < asked)
                got = {s["metric"]["host"]: float(s["value"][1]) / 5 for s in a.result}
                kind = "refused" if not a.ok else ("right" if got == dict(want) else "short") + (" warned" if a.warnings else "")
                answers[kind] += 1
                if kind == "short":
                    (notes if cleared else bad).append(f"{asked - lost:.0f}s after the loss {node == c.url and 'engine' or 'raw'} {form} {a.terrace.get('source')} unwarned {got} for {dict(want)}")
    cleared = False
    threading.Thread(target=reader, daemon=True).start()
    second = {}

    def rival(host, t):
        while not over.is_set():
            code, _ = push(c.agents[0].write, [({"__name__": "m", "host": host, "k": "0"}, [(t, -1)])])
            if code not in (0, 503):
                second[host, t] = (code, round(time.time() - lost))
                return
            time.sleep(1)
    time.sleep(3)
    for host in list(route):
        t = next(x for x in range(backed + 8, backed + 40) if (host, x) in acked)
        threading.Thread(target=rival, args=(host, t), daemon=True).start()
    begin("later", c.agents[0])
    if "early" in A:
        time.sleep(5), [r.kill() for r in c.raws], [r.start() for r in c.raws]
    for turn in range(7):
        if "crash" in A and turn == 1:
            c.raw.kill(), c.agents[0].kill(), time.sleep(12), c.raw.start(), c.agents[0].start()
        time.sleep(15)
        say("lag", lag())
    held = lag()
    say("why", why, "\nsecond", second)
    bad += [f"known host {h} is {held[h]} s behind" for h in ("live0", "live1", "live2", "emptied") if held[h] > 20]
    say(command("status", "--url", c.url)[1])
    clear = ("store", "clear-gap", "--url", c.raw.url, "--all")
    say(command(*clear, "--dry-run")[1])
    if GIVEN:
        route["dead"] = route["unknown"] = c.agents[0]
        cleared = True
        code, out = command(*clear, "--give-up", "agent1", *(["--give-up", "agent3"] if LOSS == "restore" else []), timeout=150)
        say(code, out)
    else:
        if "wiped" in A:
            shutil.rmtree(c.agents[1].data)
        c.agents[1].start(), c.agents[3].start()
    back = time.time()
    if not until(None, lambda: all(v is not None and v < 5 for v in lag().values()), 90):
        bad.append(f"still held: {lag()} {why}")
    say(f"all senders flow after {time.time() - back:.0f} s", lag())
    if GIVEN:
        time.sleep(5)
        c.agents[1].start(), c.agents[3].start()
        time.sleep(35)
    else:
        time.sleep(20)
        cleared = "wiped" in A
        code, out = command(*clear, timeout=150)
        say(code, out)
    say(command("wait", "--url", c.url, "--timeout", "90s"))
    time.sleep(4)
    over.set()
    time.sleep(2)
    [r.kill() for r in c.raws], [r.start() for r in c.raws], time.sleep(40)
    say("after the last kill", command("store", "status", "--url", c.raw.url)[1])
    final = answered(c.raw.url, "m[1h]", draw="true")
    have = {(s["metric"]["host"], s["metric"]["k"], int(t)): float(v) for s in final.result for t, v in s["values"]}
    missing = collections.Counter(h for h, x in acked for k in "01234" if (h, k, x) not in have)
    replaced = [(h, x) for h, x in acked if have.get((h, "0", x), x % 1000) != x % 1000]
    logs = "".join(r.output() for r in c.raws)
    for h, x in replaced:
        listed = f'"{h}"' in out or any(h in l and re.search("another value in a lost", l) for l in logs.splitlines())
        excused = (GIVEN or "wiped" in A) and h in ("dead", "failover", "unknown") or h == "unknown" and LOSS != "restore"
        (notes if (listed or "wiped" in A) and excused else bad).append(f"{h} replaced {second.get((h, x))}, listed={listed}")
    if "wiped" in A:
        notes.append(f"gone with agent1's disk: {missing.pop('dead', 0)}, {missing.pop('failover', 0)}; clear-gap exited {code}")
    if missing:
        bad.append(f"missing {dict(missing)}, warnings {final.warnings}")
    t = (backed + 30) // 15 * 15
    a = answered(c.url, EXPR, 150, time=t)  # The last kill can reveal a loss, whose gap listens for 2 minutes.
    if "wiped" not in A and {s["metric"]["host"]: float(s["value"][1]) / 5 for s in a.result} != dict(collections.Counter(h for h, x in acked if t - 60 < x <= t)):
        bad.append(f"final answer wrong {a.json}")
    say("second", second, "\ncodes", dict(codes), "\nanswers", answers, "\nfinal", a, "\nnotes", len(notes), notes[:2], notes[-5:], "\nbad", *bad[:6], *bad[-6:])
    return bad, "nothing lost, replaced or stalled", f"{len(acked) * 5} samples, {len(bad)} faults {bad[-1:]}"


play(scene)
